# Spare lanes for the feed

A request that cannot be filed in the feed's main log is filed in a *spare lane* on other homes, and at worst on its own
story's. A poll reads every lane that has ever been opened, and counts what it cannot read as `delayed`.

## The problem

The feed's current volume is one internal story, and so is each hour's embargo schedule. While the triple with either was
stalled, every release, every kill and every poll got 503, for healthy stories too.

A request must still be filed before its ledger decides, or a node that died between the two would leave a sign-off that no
customer gets. So the question is where to file, and how readers find that place.

## Options

Only the last was built. The others' figures are worked out, for 30 nodes and 1,024 shards.

| Option | Reads for a poll | Why not |
| --- | --- | --- |
| A log for each shard | 2,048 | It needs a new message that lists changed logs, and a cursor too long for a URL. |
| A log for each triple | 20 | Triples change as shards move. A cursor has up to 270 bytes for each. A kill and its copy would be on the same disks. |
| An outbox on the story's homes, drained later | 2 | Customers get no kill until the main log is back, unless polls also scan every outbox. |
| **Spare lanes, opened when needed** | 2, and 2 more for each spare | Chosen. A cluster that has had no such outage pays nothing, and its cursors are unchanged. |

## The design

- Lane N lies in the shard of the story id `laneN`, so it means the same after a move or a restore.
- A writer tries the main lane, then the lowest lane in reach, then the lowest with its story's homes. So one dead triple opens one lane.
- A lane is opened by an order that reaches two of its homes before anything is filed there. A node that hears
  of it late reads it from its start. A repair and a restore find lanes by their stories' names.
- A reader passes over a volume that it cannot read if a later one has been begun, and names it in its cursor like a delayed item.
- Homes that are silent, or at which a read has just timed out, are not waited for.

## Measured

Six nodes on four busy cores, with the feed's triple out. Before this design, all of these got 503.

| The triple | Sign-off, ms | Poll, ms | The feed from its start, ms |
| --- | --- | --- | --- |
| Is paused | 77 to 184 | 21 to 48 | |
| Has lost two disks, without `StalledHomes` | 2,600 | 7,500 | 37,600 |
| Has lost two disks, with it | 150 | 36 | 232 |

## Wrong guesses

- I thought that heartbeats would show which homes to skip. Homes that wait for an operator still answer those, hence the table's second row.
- I meant to count an unreadable log as one delayed item. But a poll promises to lack no more than it counts, so it counts as a full volume.
- `cursor=recent` first began each lane at its last volume. A spare's last volume can be a year old, so a new customer would have
  got words without the correction that followed in the main lane. Such a cursor now has a time, and passes over older requests in every lane.

## A poll must prove that it knows every lane

The independent check (seed 3007) saw a poll say `delayed: 0` just after a cut healed, and lack a release that was acknowledged beyond the cut.
The tests had missed it because their fake nodes shared one set of lanes. Once each had to hear of a lane from its homes, six cases failed.

There were two causes. A poll chose its lanes before its first read, and it is a read that brings a reconnected node the news. The second was worse, and
no run had shown it: *during* a cut between whole triples, the side with the main lane said `delayed: 0` for as long as the cut lasted.

| Option | Why not |
| --- | --- |
| Look for new lanes again after the reads | It mends only the first cause. |
| A lane is opened by a majority of nodes | Half of a cluster of six could not kill its own stories. |
| Leases: the opener waits 3 s for nodes that are cut off to notice | The first kill of an outage would take 3 s, and its target is 1 s. |
| **A poll reads an empty story from each set of homes, and then looks again** | Chosen. It uses no clock, and inherits the rules for moves and empty disks. |

Two of a lane's own homes must now know of it before it is used. The reads run beside the poll's own: none on three nodes, and ten on thirty.
The price is that `delayed` is above 0 while any triple is out of reach, since a dead triple looks like one that is signing off beyond a cut.

## A kill's second

In seed 4101, three kills took 1.07 to 1.88 s to reach the feed just after a triple died. The logs show no timeout. The three live nodes had restarted about
10 s before, on full processors, and one took the controller over just then. Two of the kills ended within 0.1 s of each other, on different nodes, which suggests a shared wait.
The third took 0.88 s on a node whose polls took 0.83 s, which suggests none.

So we timed each step of a sign-off, in the same round with six nodes and 40 laptops on four cores. A kill is about 14 reads and writes in a row, and had three other waits.

| Wait | Before, ms | After, ms | Change |
| --- | --: | --: | --- |
| Opening the lane | 165 to 2,156 | 202 to 1,014 | It waited for every node that had been in reach as it began, even one that then died. Each request also waited for its own entry to be written twice, behind the others'. It now needs only two homes to gossip the lane's order. |
| A kill's wait for the cluster's time | 16 to 680 | 0 to 20 | It now counts from the request's arrival, and comes after the first two reads. A slow reading of a clock no longer replaces a quick one of the last 2.5 s that it agrees with. |
| A write, or a read that had just been cleared, whose homes die | 2,500 | 25 | `HomesWatch` ends it. Both figures are from the code, since no trace showed this wait. |

Two short runs timed a kill from the editor to a waiting customer, on six nodes and four cores with no other load. Each had four turns, with the live nodes freshly started.

| The kill is sent | Before, s | After, s |
| --- | --: | --: |
| 20 ms before the triple dies | 0.34 to 0.41 | 0.24 to 0.36 |
| As it dies | 0.31 to 0.39 | 0.22 to 0.30 |
| 0.7 or 2 s after | 0.10 to 0.16 | 0.09 to 0.16 |

**On full processors the second is still missed, and the run after the changes was the worse:** 7 kills of 16 missed it before, and 10 after. Everything
was slower in the second run. The start took 82 s against 65, and the slowest match 29 s. The machine was shared, at a load average of 100. We did not
show that this was the whole cause: pollers that wait less for the clock also ask more often. Each step then takes 30 to 600 ms, so only fewer steps would help.

We did not file the request while the lane is being opened. If the opening failed, words that got 503 could go out whenever that lane was next opened.

## A kill that is already filed

Three of eight kills that were sent 40 ms before their lane's homes died stayed `delayed` until those were back. Only the last option was built.

| Option | Why not |
| --- | --- |
| File each kill in two lanes | Every healthy cluster would have spare lanes, and its customers would get each kill twice. |
| A list of kills for each hour, read in an outage | A customer who is hours behind would need a second place in its cursor. |
| **A list of kills for each volume, on other homes** | Chosen. A poll knows which volume it lacks, so it knows which list to read. |

The list only points at the ledger, so a lost or stale one cannot make an answer wrong. A cursor keeps a hash of the copies that it was given, or every waiting poll would end at once.

A kill costs one more write, after polls have been woken. A poll in an outage costs one more read. A customer can get a volume's kills again during the outage, and after it.
Holds have no copies: unlike a kill, a hold can be lifted, and the target is for kills. A copy is not made if its node dies first, or if its own homes are down.

## What is left

- A lane is never closed, but [its part of a cursor is bounded](short-cursors.md).
- A request in the first 3.5 s after a triple stalls can wait 2.5 s, if those homes still answer heartbeats.

For filters by desk and for pushed delivery, a customer's filter belongs in `FeedPage`, which has the item's whole history.
So a kill can go to whoever could have had any revision.
