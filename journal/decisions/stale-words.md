# Stale votes: what a peer said ends with its connection

A node forgets a peer's votes and reports when their connection ends, and a node that hears of a
peer's restart passes that on before anything else (R15). A node with an empty or copied disk may
vote only once both homes that it copies from have written its new incarnation down and passed it
on, which also shows up the lost disk if it is ever put back.

## The problem

A connection to a machine that has lost power stays open for two to four seconds. In that time the
machine can return with an empty disk and be refilled. [The model](model.md) found two ways in which
that gave a wrong answer, with one lost disk and no hostile client. Both were then staged on the
code of 4b94e7e, and are in `StaleReportsTest`:

- **A stale vote.** A guest holds C's vote. C is wiped, and refilled from A and B, which do not have
  the edit yet. A votes, and the guest acknowledges an edit that is on one disk.
- **A stale proof of having caught up.** D is replacing C, and has caught up with it. C is wiped,
  forgets the move, is refilled under the old placement, and saves an edit with A. D catches up with
  B, which lags, and is complete. D and B answer "no such story".

We had believed the first to be fixed, since a node hangs up when the new incarnation greets it. But
the new incarnation need not be able to reach it. And 102,000 seeds had passed, because the
simulator called a disk made good only once every node heard every other, which is just when no
stale vote is left.

## The options

Only the last two were built. The others were reasoned about.

| Option | Verdict |
| --- | --- |
| A new disk waits until every old connection must have timed out | Rests on clocks. A paused guest wakes with its votes intact. |
| A new disk waits until it has greeted every node | One dead node out of 30 would stop every refill. |
| Each vote carries the latest incarnation of all three homes | Sound, but adds bytes to every keystroke for an event that is rare. |
| Pass on the news on being greeted (08bd339) | Closes both cases. But a disk whose clock has gone back takes a higher incarnation number *after* its greeting, and that was never passed on. The news was also lost if its bearer restarted. |
| **Pass it on once it is on disk, and have the new disk wait for that** (4f1264e) | One message for each restart and peer, and one fsync before a refill can end. Nothing on a keystroke's path. |

This is enough because a stale vote does harm only when it is added to a vote from another home.
That home is one of the new disk's two sources, so it sends the news of the restart first, on the
same connection.

## What else the same reasoning closed

**The first disk is put back.** A disk is replaced, its replacement votes, and somebody mounts the
first again. It is no copy, so [the seal](copied-folders.md) is intact. But both other homes now
have the replacement's incarnation on disk, and a home must meet one of them before it is in sync.
Our first argument missed a newcomer that has never heard the replacement, and copies from the disk
that was put back. A staged test gave a stale read, so now a node also claims to be complete only
after meeting one of those two.

**A newcomer with a restored folder** copied from the home that it replaces, as if it had never
voted, unless a peer happened to remember later writes. A staged test gave a stale read. The rule
had been "unless this node has lost a disk", a flag that was set when a peer remembered more, and
cleared by a guess. It is now "only on the disk with which it asked to join", which the disk knows
by itself (cae3dde).

## The simulator

The simulator loses a second disk only once the first loss has been *made good*. That is now judged
shard by shard, as soon as three homes are in sync, whatever else is cut. Disks of one rack may be
lost together, and disks of two racks if they share no shard that is still recovering. Four new
kinds of fault aim at these cases with random timing. Of the seeds below 2,000 that have the fault:

| Taken out | Fault | Seeds | Fail |
| --- | --- | --: | --: |
| Proofs end with the connection | `loss_during_move` | 387 | 8 |
| News of a restart, and pledges; failures that involve no forger | `loss_unseen` | 380 | 4 |
| The seal | `lone_witness` | 382 | 11 |

The second row takes out pledges too, because with them a stale vote cannot put an edit on one disk:
the model holds without the news, for a guest. It still lets three "votes" save what nobody has
pledged, which a staged test shows. Those four seeds pass with only pledges taken out. With nothing
taken out, seeds 0 to 11,999 passed at be5b257, and 20,000 to 24,999 at 9a92f6d.

Letting losses overlap found a new fault at once (seed 2996). A restored folder had caught up with
both other homes. Seconds later a node that had been cut off told it that its disk was old, so it
stopped counting its copies as complete. Just then a disk was lost in another rack, and the shard
needed an operator. A copied folder that has begun to catch up now ignores such late news.

Seed 9851 was the simulator's own mistake. It called an original disk that had been put back "made
good" because the node claimed to be in sync, though the one peer that knew better had not been
heard yet. It then took that peer's disk too. That is two lost disks, and the shard rightly waited
for an operator. Such a loss now lasts until the node has met every other, which was the rule for
all losses before.
