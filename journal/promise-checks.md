# Checks of the promises

A reviewer who wrote none of the product repeats one check of [the promises](../docs/promises.md),
against their wording at dde8ae29, and every run is recorded here. At dde8ae29 no run lost a saved
edit, but **promises 7, 15, 19 and 25 were broken**.

The check's driver shares no code with the project and is not in this repository. It starts each node
as a process in its own network namespace, with TLS and HAProxy. In each round it causes one fault,
or a mix, while 200 laptops type, scripts PUT, editors sign off and two wire systems poll. It records
what clients send and get back, and judges that record. A full run has 29 rounds, and ends by
restoring a backup. A seed fixes the order of faults but not their timing. No seed was rerun to make
it pass. [An earlier check](independent-check.md) used other drivers.

## Runs

Add a row for each run. All had 8 cores of a machine whose other cores were busy. The aim is for those
cores to be 60% busy in the calm round, and every run so far was above that.

| Commit | Seed | Nodes | Rounds | Edits | Busy in calm, % | Slowest match, s | Promises broken |
| --- | --: | --: | --: | --: | --: | --: | --- |
| dde8ae29 | 1 | 9 | 24 | 165,427 | 100 | 2.2 | 19, 25 |
| dde8ae29 | 2 | 9 | 28 | 291,373 | 96 | 3.9 | 15, 19, 25 |
| dde8ae29 | 3 | 6 | 29 | 213,646 | 79 | 10.6 | 7, 19, 25 |
| dde8ae29 | 4 | 6 | 29 | 218,317 | 82 | 6.1 | 7, 19, 25 |
| dde8ae29 | 5 | 6 | 11 | 27,330 | 74 | 2.7 | 25 |
| dde8ae29 | 2101 | 6 | 29 | 198,317 | 67 | 4.7 | 19, 25 |

## Seeds 1 to 5, at dde8ae29

The driver was still growing: seeds 1 and 2 lacked some kinds of round, and their calm round came
while the nodes were warming up. Seed 5 had half the typing. Two partial runs, made while the driver
was being written, are not in the table. Both broke 19 and 25 only.

- **7, the five seconds.** 36 stories were late in three rounds, with the cores nearly full. In each,
  the only late copy was on a home that had just lost its disk.
- **15, dead nodes are replaced.** In seed 2 a dead node was not replaced in 150 s. It hosted
  ZooKeeper, and another member had been wiped 15 s before. The driver then waited 10 s before that
  fault, so seeds 3 and 4 say nothing about it. That wait was removed before seed 2101.
- **19, the feed.** In each full run, 1 to 6 items were listed and later called withdrawn.
- **25, list and search.** 14 to 21 answers in a run claimed to be whole and were over 3 s old. The
  worst was 12 s old.

## Seed 2101, at dde8ae29

The run took 465 s. Laptops typed 399 keys a second in the calm round, and the cores were up to 97%
busy in other rounds. It broke the same two promises as the earlier full runs all did, and showed no
new kind of failure. Causes below are inferred from the record's times, and were not staged again.

**19 was broken 6 times in 17,974 cases, by two items.** Each release was listed when its embargo
ended, and a customer fetched its words. Its story then said that it never went out. One of the two
also answered 410 three times, to customers whose feed had just listed it. A correction and an update
had been sent 38 and 50 ms before the embargo ended, and were acknowledged 233 and 293 ms after it.
That fits the known cause: a node decides that a sign-off withdraws an item before it saves it.

**25 was broken 15 times in 787 cases.** Each search claimed to be whole and was over 3 s old.

- 14 were 3.1 to 4.6 s old. That fits the known cause: the indexer's waits add up to more than 3 s.
- One was 8.8 s old, and came from a node that had been cut off for 12 s. It said `partial` during the
  cut, and still 0.9 s after the heal. At 1.2 s it claimed to be whole, and found a story by a word
  that had been removed during the cut. An earlier run showed the same after a rack's cut. The likely
  cause is that a node counts a shard as covered before it has caught up and indexed what it missed.

**The slowest match took 4.69 s**, with the cores 93% busy, after a mixed round in which one node lost
its disk, one was killed and two had one-way cuts. That is within promise 7 by only 0.3 s. Promises 7
and 15 held in this run on the same code that broke them before, so this does not clear them.

Promises 1 to 16, 18, 20 to 22, 24, 26 and 28 held. All 297 refusals were retryable.

## What no run checked

- Promises 17 (bad input and abuse), 23 (signing in), 27 (marks), 29 (states) and 30 (comments).
- The browser and the TypeScript client.
- A missing fsync, since `kill -9` leaves the page cache. No disk was slow, full or corrupt, and no
  clock was wrong.
- The full size: 30 nodes, 4,200 laptops, and 150 typists at one spot of the big story.
- A laptop cloned with its memory, two lost disks of one shard, upgrades, interrupted commands, a long
  outage of ZooKeeper, the limits in docs/node.md, packaging and alerts.
