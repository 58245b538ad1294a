# Ten desks and the full-size fault run, on the way to 0.4.0

One machine of 32 cores can drive five desks at most, and the full-size fault run fills it before any fault. So these questions need separate machines.

## The questions

1. What do ten desks wait for on 30 nodes, now that nodes have a beat, a larger heap and a bounded number of followers for a crowd? [Release 0.3.0's code](separate-machines.md#ten-desks-at-38992134) took seconds there, and nobody profiled it.
   Five desks on one machine cannot say, since they have nine nodes and no real network.
2. What does a rack's loss of power cost under that load?
3. Do copies match within five seconds at full size after a blackout or a lost disk, now that a home [catches up by bytes](../decisions/catching-up-by-bytes.md)?

The smallest cluster for these is the target's 30 nodes, with four cores each because the network takes about as much CPU as the node. Ten load machines of eight cores were just too few for a valid run, so there are twelve.

The machines' network is a tunnel, which took 0.7 to 1 core on each node. Their hosts withheld between 1% and 43% of a node's processor time, and up to 58% of a load machine's.
So every figure here is worse than a real rack would give, and the floor shows by how much.

## Ten desks, at c6f06538

This is one run of `bench election --case desks --warm-up 60 --seconds 120 --seed 5101`, with search awake and stories of full size. [Its JSON](../../trials/results/separate-machines/election-1.json) is kept.
All 42,582 keys a second were saved, nobody was refused, and every copy was equal. **The target is missed by far**, and the run is void, since the generator was 13.6 ms late.

| | p50, ms | p99, ms | Worst, ms |
| --- | --: | --: | --: |
| Hot stories, saved | 98 | 1,323 | 4,809 |
| Hot stories, seen | 450 | 1,690 | 4,045 |
| Other stories, saved | 100 | 835 | 3,895 |
| Other stories, seen | 133 | 1,222 | 4,094 |
| The floor | 10 | 127 | |

The nodes used 39 cores, or 919 µs and 58 kB for each key. No core thread was over 60% busy. So the wait was not for the nodes' own work, as we had guessed it was in 0.3.0. The profiles and metrics showed four things.

- **A node saved 9,100 edits a second for 1,350 of its own.** We first read that as 24 followers for each hot story, and the 37,783 moves as a fault. Both were wrong guesses: 15 followers and the guests of ordinary stories give the same count, and typists changed story about 40,000 times.
- **The shedder took withheld time for overload.** Two nodes whose hosts withheld a third of their time made their laptops wait 1.5 s between offers. That is the p99.
- **Search took 22% of the nodes' CPU**, two thirds of it for one story list a second.
- **A node sent 10,000 packets a second**, and asked for pledges 188 times a second, because third votes were late.

## Faults at full size, at c6f06538

Twelve `faults load`s typed for 440 s, with 4,200 laptops, TLS and seeds 5230 to 5241. The first had 680 laptops, and 150 typists in its hot story. Only the rounds that had been slowest were played.
Nothing was lost, and every promise held but one: **FIVE_SECONDS was broken after both blackouts.**

| Fault, of about 10 s | Last copy matched in the first load, s | In the other eleven, s | Stories late |
| --- | --: | --: | --: |
| One node loses power, and its disk is empty | 1.4 | 1.5 | 0 |
| All 30 lose power | **7.8** | **5.7** | 21 |
| All 30 lose power, and one disk is empty | **9.9** | **9.3** | 89 |
| A rack is cut off | 0.7 | 1.4 | 0 |
| A rack is killed | 3.4 | 2.4 | 0 |

The byte copier mended the round with one empty disk, which had taken 6.8 s. It did not mend the blackouts: nearly every node still took 3 to 5 s from listening to catching up.

## Ten desks again, at 102c1cc9

This build has [the quicker lists](../decisions/lists-under-load.md), [less garbage](../decisions/a-keys-garbage-and-guests.md) and [keys that go ahead of the news](../decisions/keys-ahead-of-the-news.md).
It ran on new machines, whose hosts withheld less time, so **the gain in latency cannot be told from the gain in machines**. Each column is one run of 120 s, and [their JSON](../../trials/results/separate-machines) is kept.

| | Seed 5102 | Seed 5103, in which a rack loses power for 15 s |
| --- | --: | --: |
| Hot stories, saved p50, ms | 43 | 61 |
| Hot stories, saved p99, ms | 721 | 994 |
| Hot stories, seen p99, ms | 1,311 | 1,680 |
| Other stories, saved p99, ms | 806 | 630 |
| The worst save, ms | 3,320 | 2,460 |
| The floor's p99, ms | 44 | 61 |
| Refusals | 0 | 0 |
| CPU for each key, µs | 777 | 690 |
| Allocated for each key, kB | 31 | 31 |
| The generator's lateness at p99, ms | 3.7 | 5.9, so void |

The first is our first valid run of ten desks. **It misses 25 and 100 ms above the floor by far**, and the rack's loss misses its 250 ms. Search fell to 10% of the nodes' CPU.

**One machine set the p99.** Its host withheld 30% of its time, and it made its 3,600 connections leave 1.5 s between offers, while the other 29 nodes asked for no gap when we looked. It had a twenty-third of the laptops, and none of them left.
A hot key is seen only when the last watcher has it, so the same node probably set the median of 310 ms there too.

We replaced that machine before the second run, but its successor lost 29% of its time too. In the 65 s before the fault, the seconds that we sampled had a saved p99 of 135 to 870 ms.
So a cluster needs a rule for a node that alone is slow. One design is for each heartbeat to carry the node's gap, so that a node which has shed load for 3 s beside idle peers sends its laptops away gradually. We [built it, and took it out again](../unfinished/leaving-a-slow-node.md).

## Faults at full size again, at 102c1cc9

The loads and the rounds were as before, with seeds 5330 to 5341, but the rack lost power and was not only killed. Nothing was lost in 1,921,876 cases. **FIVE_SECONDS was again broken after both blackouts**, and every other promise held.

| Fault, of about 10 s | Last copy matched in the first load, s | In the other eleven, s | Stories late |
| --- | --: | --: | --: |
| One node loses power, and its disk is empty | 2.0 | 2.1 | 0 |
| All 30 lose power | **7.2** | 4.1 | 3 |
| All 30 lose power, and one disk is empty | **6.8** | **6.4** | 55 |
| A rack is cut off | 0.2 | 0.8 | 0 |
| A rack loses power | 4.0 | 2.8 | 0 |

[Catching up before opening](../decisions/in-sync-before-opening.md) should have had a usual node in sync after 2 s. These took 2.0 to 5.4 s, as before, and the empty one 7.2. So the simulator's gain did not show, and the better times may be the machines'.
In the first load the last copies were all 347 of the hot story. That story's own catching up, with 150 typists' backlogs, is the time to cut next.

## The last questions of the round

4. Where does a key's time go under ten desks, on each machine, and why are the slowest keys slow? [The table](where-the-time-goes.md) answers that.
5. Do laptops that leave a slow node mend the p99, and is this release quicker than 0.3.0 on the same machines?
6. At what load does the cluster give way, and how?
7. Does the fault run pass in one piece at full size?

All need the same 30 nodes and 12 load machines.

## Faults at full size, at 0398b4b2

The twelve loads were as before, with seeds 6530 to 6541, for 590 s and ten rounds in one piece. None of 2,462,177 saved edits was lost. **FIVE_SECONDS was broken after both blackouts**, and every other promise that had cases held.

| Fault, of about 10 s | Last copy matched in the first load, s | In the other eleven, s | Stories late |
| --- | --: | --: | --: |
| One node loses power, and its disk is empty | 1.0 | 1.2 | 0 |
| A rack is cut off from everybody | 0.1 | 0.7 | 0 |
| A rack loses power | 1.9 | 2.1 | 0 |
| A rack is paused | 0.6 | 0.7 | 0 |
| All three racks are cut off from each other | 4.1 | 2.5 | 0 |
| A rack hears the others, but is not heard | 0.1 | 0.1 | 0 |
| All laptops are cut off | 1.7 | 1.4 | 0 |
| A rack is killed | 3.2 | 2.2 | 0 |
| All 30 lose power | **7.5** | 4.4 | 6 |
| All 30 lose power, and one disk is empty | **7.4** | 4.6 | 1 |

The hot story was late both times. The other five late stories were on one slow node, which did not answer for them at five seconds. With an empty disk, 55 stories had been late before, on other machines.
The rounds that need a shared machine, such as failing disks, forgers and floods, were not played. Nor was growth to 90 machines measured.
