# Two homes settle a dispute

A home drops unpledged steps as soon as one other home objects to them, so copies match within five
seconds even when a forger strikes while a home is dead. That is safe only if no home ever objects
to steps that three votes have saved, which we had assumed, and which now has rules behind it.

## The problem

In seeds 3055631 and 3083476 (at 1d910147) home A had one content under a forger's id, B had
another, and C was dead. A home dropped steps only when *both* others objected, so A and B differed
until C was replaced. With 1,024 shards the story's turn to move had not come after five seconds.
On a real cluster it would not come while a rack is down, and `?copy=local` would differ for as
long.

## The options

| Option | Verdict |
| --- | --- |
| Replace dead homes sooner | It would pass the two seeds, and change nothing while a rack is down. |
| Leave disputed steps out of a node's own copy | The disks would still differ. |
| Let two homes pledge one of the contents | Reasoned: C may have pledged the other. It needs ballots, as in Paxos. |
| **One objection is enough** | Steps that one home refuses cannot get three votes. If two homes have pledged them, those two keep them. |

Reports no longer list disputed steps, and homes no longer vote separately for the steps before a
fork, since a dispute now ends within one round trip and one fsync.

## A wrong answer that this uncovered

Reads already skipped steps that one home objected to, "since those cannot have been saved". They
can. `DisputeTest` stages it, with one lost disk, and at 7c464969 it ends in a stale read:

1. A guest counts three votes for X and acknowledges it. The homes cannot hear each other.
2. C loses its disk. Another guest, which was offered Y, asks it to quarantine the author.
3. C catches up. It does not take X, which a quarantine used to excuse.
4. C objects to A's X. A and C answer a read without it.

No seed had found that, and the model could not: its reads never skipped a step. With one objection
enough to drop steps, it would have lost them. So:

| Rule | Without it | Shown by |
| --- | --- | --- |
| A home that is copying may go without a source's unsaved steps only if it sees that another source lacks them. Otherwise it waits until they are saved or dropped. | The case above. | `DisputeTest`; `model forger move wipe skip_quarantined` |
| It inherits all of a source's quarantines, with the number of steps that the source has. | A drops X on C's word. C is wiped, takes X from B and votes, and a guest adds A's earlier vote. | `model forger guest wipe forget_quarantines` |
| A newcomer's vote is not one of three until it is complete. | D votes for X ahead of its shard, restarts, drops X because the home that left has Y, and objects. | `WriteQuorumTest`; `model forger move count_newcomer` |
| A home objects only once its quarantine is durable. | It crashes, forgets Y, and casts the third vote for what A has dropped. | `DisputeTest` |

The third rule costs a round of pledges for each save while a shard is being copied to a newcomer.

The model broke our first draft of these twice. A home that had inherited a quarantine kept one
source's content against the other's, and so could give a second content two votes. And a home that
had caught up could still drop its steps for a former home that was no source of its own.

Two homes settle a dispute, but a home and the one that left do not talk to each other. If those two
agreed, a newcomer with a quarantine waited for ever once the third home had lost its disk. The
model found that in nine steps. We guessed that it was too rare to matter, and seed 5207175 met it
within 10,000. Now a newcomer that joined with nothing takes unsaved steps and quarantines only from
sources that have lost nothing. Its quarantine is then durable evidence that they differed, and it
need not wait. The model added one condition: two sources must have the new placement first, or one
could be wiped and vote again under the old.

## Two more wrong answers

A second reader found these by comparing the code with the model. Each dropped acknowledged steps
with one lost disk, and `DisputeTest` stages both. 17,000 seeds had met neither.

| What happened | Why the model held | The fix |
| --- | --- | --- |
| A drops X on C's word, and C is wiped. No disk has a step now, so the digests match, and C is complete without A's quarantine. B and C vote for X, a guest adds A's earlier vote, and A objects. | It has no digests: its homes always compare the story. | A digest includes the quarantines. So that digests come to match, every home takes over its fellows' quarantines. |
| C rejoins with an old quarantine. A has X, which three votes saved, and B is a restored folder that lacks it. C concludes that its sources differ, goes without X, and objects. | It has one move, so no newcomer has an old quarantine. | Only a node that counts as a source (R11) is evidence. |

The first fix also makes a shard that holds nothing but a quarantine count as stored. Before, it was
never deleted, and the node could rejoin as if it had nothing.

## One rule for a home that is copying

A reviewer then found five more, four of them with no lost disk: [a returning
home](../bugs/replication/returning-home-dropped-saved-steps.md), [a stale pledge](../bugs/replication/stale-pledge-doubled-words.md),
[a missed pledge](../bugs/replication/newcomer-missed-a-pledge.md), [an early
quarantine](../bugs/replication/quarantine-before-the-steps.md) and [an early proof](../bugs/replication/proof-before-the-news.md).
In each, a home that was copying believed something other than what an intact source had to say now.

| Option | Verdict |
| --- | --- |
| A special case for each | Four were written. They left other forms of the same bugs. |
| Such a home abstains from a dispute for good | Reasoned: A has X, B is dead, and D will neither vote for X nor object. Every read of the story then waits for B, so it costs more than the author. |
| Save an empty step in place of the disputed one, before a clone makes its edits again | Reasoned: no pledge could come back, but nodes would write in a user's name, and every client would have to hide it. |
| **Such a home ends up as an empty disk would, filled from intact sources** | A source is intact if it has all that its slot voted for, and knows of this start. Nobody else's steps, quarantines or silence count, nor do an equal digest or the home's own old pledges. |

The model now has a second move and the clone's rebase. It finds each of the five when that part of
the rule is taken out.

## What is left

One objection has a price where a snapshot is restored unnoticed, which is outside the promises. The
rolled-back home can take other content and object, and then both good disks drop what was shown
(`model read forger rollback no_seal`, in 11 steps).

A node that rejoins a shard which it has not yet deleted could stall in the same way, since its
quarantine may be from before. It now [takes the steps if its sources agree](../bugs/replication/rejoining-with-a-quarantine-stalls.md).

A clone still [waits for the third home](forged-ids.md#a-clone-waits-for-the-third-home).
