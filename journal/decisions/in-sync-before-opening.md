# After a blackout a node catches up first, and opens stories afterwards

For up to 2.5 s after all nodes have rebooted, a node takes laptops' connections but opens no story until it is in sync, and nodes ask each other less while they wait.
In a simulated desk a typical node is in sync after 2 s, where it took 3. **The last screen gains only about half a second, so this alone does not keep the five seconds.**

## The problem

On 30 machines of two cores, at c6f06538, copies matched 4.8 to 7.8 s after a blackout, and 7.6 to 9.9 s if it also cost a disk.
Nearly every node took 3 to 5 s to be in sync, though it had almost nothing to copy. With no laptops that takes 0.4 to 1.8 s.

We traced the steps, and profiled six cold nodes under a fifth of a desk (`bench blackout`, which is new). These are seconds of CPU for each node, after it listens:

| The core | The first compiler | Laptops' handshakes | The optimising compiler |
| --: | --: | --: | --: |
| 1.6 | 1.2 | 1.1 | 0.5 |

Comparing shards was under a tenth of the core's time. The rest was opening stories. But coming into sync is a chain of some thirty steps between nodes: handshakes, greetings, the news of the start,
the witnesses' notes, two rounds and their fsyncs. Each step waits for a turn of the core at both ends, and the opens made those turns long. No open can finish before the chain has.

Three timers made it worse.

| Timer | What it did |
| --- | --- |
| An overloaded node rested for its whole slack, up to 1.5 s, before and after each range | A range of a few keys cost 3 s |
| The 3 s before a cover counted from the start | An empty disk asked for its cover just as its sources came into sync, which loads every story with a log and begins the copy again |
| Every shard that was not in sync was compared each 100 ms | With 1,024 shards, a cold node spent the whole interval on answers that could not count yet |

## What was built

- **Opens wait** while the node is being verified, a fellow home answers, and no peer has run for over 10 s. A node that reboots alone opens at once.
- **A story whose homes are catching up asks every 800 ms**, and not 300. A home reports unasked when it comes into sync, and no longer that it is still not.
- **A home that loads a story with a log relays it only after the other's first report.** That was so only while it was out of sync. With the opens later, each home sent its whole log to both others.
- The rest for a range is in proportion to its bytes, and the cover's 3 s count from when both sources are complete.
- A round is repeated at once only if it can tell more than the last. Of the other shards 64 are asked about in turn, and a new claim begins the rest.

## What each change gains

The machine was too busy to time real nodes: one build took 13.5 and 15.2 s in two runs. So [a simulation](in-sync-before-opening-desk.patch) decided. It has 15 nodes that start over 2.5 s, and 2,100 real laptops with 12 s of unsaved keys.
Each message costs a node 0.4 ms, which we chose to match the real nodes' 3 to 5 s. It charges cheap and costly messages alike, and has no compiler. Times are from the last node's start, for seeds 1 and 2.

| Change, by itself | All in sync, s | On every screen, s | Messages a node, thousands |
| --- | --- | --- | --- |
| None | 3.5, 5.8 | 6.7, 7.0 | 15.6, 16.5 |
| The three timers, which the next three rows include | 4.5, 6.0 | 6.4, 7.2 | 15.3, 16.4 |
| Opens wait | 2.3, 3.3 | 6.2, 6.8 | 15.1, 15.9 |
| Fewer reports, asking every 1.5 s | 3.1, 5.1 | 5.5, 6.6 | 14.2, 15.2 |
| No gap between offers during the start | 3.1, 4.4 | **7.6, 9.0** | 19.3, 20.7 |

The timers show nothing there, since it has 102 shards a node and no empty disk. These have all that was built, for three seeds:

| | A typical node is in sync, s after its own start | All in sync, s | On every screen, s |
| --- | --: | --- | --- |
| Before | 3.0 | 3.5, 5.8, 3.2 | 6.7, 7.0, 6.1 |
| After | 1.9 | 4.8, 2.0, 6.2 | 5.9, 7.0, 5.8 |
| Before, with an empty disk | 3.1 | 6.0, 7.9, 8.2 | 6.8, 7.4, 6.1 |
| After | 2.1 | 5.6, 6.3, 6.2 | 6.0, 6.9, 5.6 |

The slowest node got slower in two seeds of three.

## Wrong guesses

- We blamed the shedder, whose gap reaches 1.5 s during the start, and [turned it off](in-sync-before-opening-no-gap.patch) for that time. The same figure lengthens the wait for a third vote. Without it nodes asked for three times as many pledges.
- Sending no laptop elsewhere during the start gained nothing that we could see.
- We first had every home wait for the report before it relayed. Beside a lossy rack, two seeds of 100 then kept a key for 146 and 227 ms, and none had taken 120.
- We took the hot story's homes for the slowest nodes. In the simulation they are not.

## What is left

The last screen waits for all the nodes' work, of about 15,000 messages each, and no order of that work shortens it much.

- **Laptops pile onto the nodes that return first.** The two busiest had 350 to 430 connections each. One that has no fellow home yet opens their stories, and then took 8.4 s to be in sync.
- Each laptop shakes hands three times, where two would do.
- Opening a story as a guest costs about twenty messages, of which `Pace`, its `Pong`, `Editor` and `Dated` could ride with others.
- On one core the first compiler takes a third of the time. [Other priorities lost before](answering-while-catching-up.md#what-was-tried).

## The benchmark

`bench catch-up` ended its time with fifty reads in a row of a cold node, which took 0.4 to 0.9 s. It now takes the later of two times: when all three nodes were seen in sync, and when the last of all the stories changed on the returned node, by that node's account.
It still prints the time with those reads. That is a change of measure, and no gain.
