# One id with two contents

Steps are saved when all three homes have voted for them, or when two have pledged them in a second
round. It makes a save on separate machines 2 to 3 ms slower at the median and up to 14 ms slower at
p99, and in return no loss of one disk can change or remove text that anybody was shown.

## The problem

A hostile or [cloned](cloned-laptops.md) laptop gives one id two contents. Home A has X, and B has
Y. C votes for X too, counts A's vote, and shows X to its readers. Then C loses its disk, before A
has heard, or after A has restarted and forgotten.

**The bound.** What A and B have looks the same whether C showed X, Y or neither. No rule for the
survivors can be right in all three cases. This is the known bound on Fast Paxos: if any node may
propose a content for an id, two of three is too small a quorum to survive a lost voter. So either
something more is on disk before X is shown, or only one node may propose, or both contents are
kept.

The first code took whichever content C's successor met first, and copies with one version differed
for ever. The simulator found that in four seeds of a long run.

Our second answer was wrong too, and we had documented it as a limit. The successor *abstained*, X
left the cluster, and a laptop that had been shown X could hand it back on an operator's word. A
review of the protocol showed what that cost:

- An editor signed X off, one disk was lost, and the story was empty with its sign-off still there.
  The victim was honest.
- With the simulator's allowances for it turned off, 92 of the 96 seeds that had used them failed,
  out of 6,000.
- The operator had no evidence to go by, and what was handed back could hold a sign-off in somebody
  else's name.

We had argued that a case which takes a forger and a lost home "should not tax anything else". But a
fault may cost time and never a right answer, so the tax is the right price.

## The options

Abstaining, pledges and owners were built. The others are reasoned.

| Option | Counterexample, or cost |
| --- | --- |
| Abstain, and believe a witness (removed in 453e0f1) | Above. |
| The node gives each connection a new author | Steps reach one home, the node dies, and no acknowledgement comes. Sent again under a new author they land twice; not sent again, they may be lost. Settling that is the same problem. |
| Signed edits | A forger signs both. That proves the fork and does not choose. |
| The lowest hash wins | C showed X and is lost, Y wins, and what Ana typed after X hangs on nothing. |
| Keep both, and rename the loser | Choosing the loser is the same problem, and Ana's edit does not say which of the two it follows. |
| Ids that are chained hashes | Sound, with no second round. Every reference, version, page and sign-off would carry a hash, in two languages and new formats. |
| Four votes of six | Sound. It needs six nodes, and doubles the packets and the writes. |
| Always wait for three votes | Sound, and nothing is saved while a rack is down. |
| One owner for each author, claimed when the story is opened | Sound in principle: it is Paxos, with the first phase ahead of time, and two votes would save. It needs a round of fsyncs at each open, at each failover and for each author that was offline; promises that outlive a lost disk; and a rule for two tabs that send one author. Our cheaper form of it [was faster, and failed in the model](#one-owner-for-each-author). |
| **Three votes, or two pledges** | No more hops while three homes answer, and one more round when one is late. |

R5 in [design.md](../../docs/maintain/design.md) has the rules. With three votes, both survivors have X. With
two pledges, one survivor has a pledge, which the other must yield to.

## When to ask for pledges

| Wait for the third vote | Why not, or why |
| --- | --- |
| A fixed 3 ms (453e0f1) | On a saturated cluster nearly every third vote is later than that, so each key would cost a second round just when there is no room for one. |
| The node's usual time for a save | That time includes the wait. With one slow home the two would drive each other up to that home's delay. |
| **The usual time for two votes, times 1 to 4** | It grows with the load and not with itself. The multiple rises while more than one wait in ten ends in asking. |

A node does not wait at all for a home that it knows to be down. The prototype asked early only for
edits that had entered at that node. A laptop that failed over to a home which already had its edit
would have waited 400 ms, so now any offer, open or read asks early for the steps that it waits for.

## The price

`bench desk` and `failover` at full size: 30 nodes and 4,200 laptops. The nodes had VMs of 3 cores
and the laptops ten of 8 (AMD EPYC, shared hosts), with no TLS and no start-up cache. No path was
silent for 45 ms in a 25 s test with plain sockets. The two builds took turns, each run on a new
cluster with 20 s of warm-up. "Two votes" is 609bd5a. "Pledges" is that with 453e0f1, 962a3a8 and
one unrelated commit, and so without the later checks for clones. Times are in ms.

`desk`, five runs each of 30 s, in the order in which they ran:

| | Two votes | Median | Pledges | Median |
| --- | --- | --: | --- | --: |
| Hot story, saved p50 | 8.1, 8.2, 9.5, 8.6, 7.4 | 8.2 | 9.6, 8.9, 13.6, 11.3, 11.5 | 11.3 |
| Hot story, saved p99 | 14.9, 24.5, 25.8, 21.0, 17.2 | 21.0 | 20.5, 23.9, 32.8, 25.5, 25.5 | 25.5 |
| Other stories, saved p50 | 6.5, 7.5, 7.0, 6.9, 6.5 | 6.9 | 8.5, 9.0, 8.6, 8.3, 8.5 | 8.5 |
| Other stories, saved p99 | 13.9, 22.9, 23.2, 18.4, 17.2 | 18.4 | 19.5, 34.1, 32.2, 32.0, 22.6 | 32.0 |
| Hot story, seen p99 | 37, 57, 910, 40, 48 | 48 | 34, 47, 56, 47, 55 | 47 |
| A bare round trip and fsync, p99 | 8.0, 14.3, 14.2, 10.8, 11.7 | 11.7 | 7.4, 14.1, 11.4, 8.6, 15.1 | 11.4 |
| Cores, all nodes | 12.9, 13.0, 12.9, 13.0, 13.0 | 13.0 | 12.9, 13.0, 12.6, 12.7, 13.2 | 12.9 |

There were 19,000 to 23,000 requests for pledges in each run's 343,000 saves, and 6% more disk
writes. The hot story's p99 rose by less than the runs differ. That of the other stories rose in
each of the five pairs, by 5 to 14 ms. **On these machines the target of 20 ms was missed with
pledges in nine of ten figures, and without them in five.** Two more runs with pledges, and one
without, were cut off by the script before they printed. After the first three in the table, the
laptops' heap went from 10 GB to 7.

`failover`, two runs each of 60 s. One node was killed for 7 s, then a rack for 8 s, and then
another rack was paused for 8 s:

| | Two votes | Pledges |
| --- | --- | --- |
| Worst save, node killed (target 250) | 97, 63 | 119, 108 |
| Worst save, rack killed (target 250) | 159, 168 | **295** (missed), 190 |
| Worst save, rack paused (target 500) | 280, 355 | 468, 286 |
| Saved p50 with a rack dead, hot story | 13, 10 | 55, 18 |
| Saved p50 with a rack dead, other stories | 9, 10 | 14, 16 |
| Worst wait of a watcher (target 2,000) | 1,969, **2,070** (missed) | **2,578** (missed), 1,947 |

In the first run with pledges the hot story's median was 27 ms before any fault. That looks like one
slow home, for which the wait grows to four times the usual, and which two rounds both need when a
rack is down. We did not confirm it. A wait that grew only when the third vote went on to beat the
pledges would suit that case better, and has not been tried.

## One owner for each author

The price called for a second design. **It wins back most of the price while all nodes are up, but
the model breaks both of its drafts, so pledges stay.** Commit 2790b23 holds both, as patches to
d9f7519.

Pledges remain the general path. A node becomes an author's *owner* when all three homes have voted
for one step that they took from it, on one subscription, with no step from anybody else since. It
tells them so, and they *mark* its later steps on disk. Two marked votes save a step. A pledge
outranks a lone mark, and a mark outranks a plain vote. A home that is still copying takes over its
sources' marks. That is 600 more lines in `sync` (666 added and 68 removed in the first draft), four
messages, a third kind of vote and a section on disk.

### What it gains

Full-size load, with 4,200 laptops on eight VMs of 8 cores, but 15 nodes, on VMs of 4 cores (AMD
EPYC, shared hosts, no TLS, no start-up cache). No path was silent for 45 ms in a 15 s test. Two VMs
with slow disks were then replaced, and the paths to those were not tested again. The builds took
turns, each run on a new cluster with 20 s of warm-up. "Two votes" is 609bd5a, "Pledges" is d9f7519,
96 commits later, and "Owner" is the first draft on d9f7519. Every run passed its audit. Times are
in ms, and the runs are in [trials/results/owner](../../trials/results/owner).

`desk`, 30 s:

| | Two votes | Median | Pledges | Median | Owner | Median |
| --- | --- | --: | --- | --: | --- | --: |
| Hot story, saved p50 | 6.0, 5.2, 5.8 | 5.8 | 9.1, 8.5, 7.4 | 8.5 | 7.2, 6.8, 6.3 | 6.8 |
| Hot story, saved p99 | 15.6, 11.7, 21.5 | 15.6 | 31.1, 23.0, 20.5 | 23.0 | 25.6, 14.2, 13.7 | 14.2 |
| Other stories, saved p50 | 5.9, 5.0, 5.5 | 5.5 | 7.7, 7.1, 6.7 | 7.1 | 7.7, 5.4, 5.6 | 5.6 |
| Other stories, saved p99 | 15.7, 11.9, 21.8 | 15.7 | 29.4, 23.3, 19.6 | 23.3 | 29.5, 12.4, 13.3 | 13.3 |
| Hot story, seen p99 | 52.5, 25.2, 48.0 | 48.0 | 75.1, 50.7, 64.5 | 64.5 | 73.1, 47.7, 44.8 | 47.7 |
| Other stories, seen p99 | 20.7, 15.8, 29.0 | 20.7 | 43.6, 28.3, 31.2 | 31.2 | 39.6, 17.3, 18.1 | 18.1 |
| A bare round trip and fsync, p99 | 10.1, 5.7, 13.2 | 10.1 | 26.2, 8.8, 10.9 | 10.9 | 13.3, 8.2, 7.0 | 8.2 |
| Cores, all nodes | 6.4, 6.1, 6.2 | 6.2 | 6.7, 6.8, 6.5 | 6.7 | 7.3, 6.7, 6.8 | 6.8 |
| Requests for pledges | | | 10,713, 10,319, 10,597 | 10,597 | 802, 188, 274 | 274 |

The homes marked 373,000 to 375,000 edits a run, which is 97% of three for each key. The median
saved p99 fell by 9 to 10 ms, but the ranges overlap, and the bare round trip was slower in the runs
with pledges. The target of 20 ms for saved p99 was missed in five of six figures with pledges, and
in two of six with either of the others.

`failover`, 55 s. A rack was killed for 8 s, and later another was paused for 8 s. In the first run
with owners, one of the five nodes was killed a second late.

| | Two votes | Pledges | Owner |
| --- | --- | --- | --- |
| Worst save, rack killed (target 250) | 190, 129 | 219, 210 | **271** (missed), 200 |
| Worst save, rack paused (target 500) | 263, 339 | 330, 324 | 354, 226 |
| Saved p50 with a rack dead, hot story | 9.3, 8.5 | 21.1, 11.7 | 20.0, 9.3 |
| Saved p50 with a rack dead, other stories | 8.1, 7.3 | 12.5, 10.7 | 13.5, 10.5 |
| Worst wait of a watcher (target 2,000) | 1,663, 1,597 | **2,480**, **2,134** (missed) | **2,154**, **2,024** (missed) |

Owners show no gain here. A claim takes all three homes, so a laptop that changes its node while a
rack is down needs pledges anyway.

### What breaks it

A, B and C are the homes, D replaces C, and X is the owner's content. The first draft counted a mark
that was taken over as a vote, and had a home drop what another's mark contradicts.

1. C pledges Y and hears of no move. D takes over B's mark, and B counts the two and shows X. B
   loses its disk and copies C's pledge, and D follows. **X is on no disk** (`model forger owner
   move wipe`, after 55 million states).
2. A, B and D save Y, while C alone has X marked. A comes back with an old disk and takes over C's
   mark, and B and D drop Y for it. **Y is on no disk** (the same with `rollback`, 74 million).

The second draft counts no mark that was taken over, and has nobody drop steps for a mark. We
guessed that the rules against stale requests and rival content could then go too. It holds for one
lost disk with no move (3.6 million states), but:

3. A pledges Y on the vote of C's lost disk. D takes over B's mark and is then given X by the owner.
   B shows X, D pledges Y, and A shows Y: **two contents** (41 million). The model may allow the
   owner more here than the code does. We did not settle that.
4. After an old disk and then an empty one, B has pledged Y and C has pledged X, and **the shard
   needs an operator** (`forger owner wipe rollback twice`, 17 million). The first draft holds there
   (39 million).

None was reproduced in the code. The simulator, with a forger that first makes an owner, found none
of them in 6,000 seeds of the first draft and 3,000 of the second. One of the 6,000 (3195) failed on
a shard without stories that did not settle. The model *assumes* that there is only one owner, and
its scenarios with an owner, a forger and a guest never finished: the first draft's ran out of
memory.

Most of these set a mark against a pledge from another placement or another disk, with nothing to
say which is later. A sound design probably needs ballot numbers on both, as Paxos has. About 9 ms
at p99 does not pay for that.

## A clone waits for the third home

A clone whose steps were dropped makes them again under a new author, but only once all three homes
have quarantined the old one. While a home is down, its words stay unsaved on its own disk. Nobody
else waits.

1. A and C vote for the clone's X. C sees both votes, pledges X, and dies.
2. B has Y, so A and B drop both contents. They now look exactly as if C had never seen X.
3. If the clone makes X again now, C returns, the others follow its pledge, and X is saved twice.

Nor can A and B just promise never to follow that pledge. If A then loses its disk, B has a promise
and C a pledge. A may have promised, and the clone have made X again. Or A may have pledged, and X
have been shown. This is the bound above, so no rule with one round will do. Ballots in two rounds,
as in Paxos, would: that is a second way to decide every id, for a clone during an outage.

`ClonedLaptopTest` stages the three steps, and `rebase-on-two-homes.bug` takes the shortcut. Once the
story has three homes again, the simulator requires within five seconds that each character which a
clone has shown, and not deleted, is saved exactly once.

## What checks it

The simulator allows a forger nothing. It forges text, sides, parents, sections, deletes, fields and
stamps, and takes each acknowledgement as a claim about the very steps that the subscription
offered. `trials/planted/save-on-two-votes.bug` puts the old rule back. `PledgeTest` then fails on
the sign-off above, and so does the simulator.
