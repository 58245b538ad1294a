# Correcting the benchmarks

The benchmarks now give every system and every size of cluster the same work for each laptop, and
keep the load generator's own stalls out of the figures where they can. Some corrections made our
figures better and one made them far worse, so figures from before commit c9cca13 cannot be compared
with later ones.

## The problem

A review on separate machines found that three of our misses were mostly the load generator's, and
that both of our capacity figures compared unequal work. Figures marked *review* are that review's,
at 4b94e7e without TLS, and their files were not kept. The others have TLS, and are in
[trials/results/benchmark-corrections](../../trials/results/benchmark-corrections).

## Equal work

These counts follow from the loads, and are not measurements.

| Change | Figure | Before | After |
| --- | --- | --: | --: |
| `capacity` seats laptops as Hocuspocus's kit does, and not all by Zipf's law | Our deliveries a second at 1,250 laptops; the kit's are 18,108 | 57,700 | 18,108 |
| That pattern repeats with every 1,250 laptops, in the kit too | Our deliveries a second for each laptop, at 5,000 | 92 | 14 |
| `capacity --load desk` uses whole desks | Deliveries a second for each laptop at four desks, against the smallest load held | 1.6 times | The same |
| Each of several desks has its own stories | Readers of the most popular ordinary story in `election` | 538 | 90 |
| `hot` types at the rival's rate | Keys a second, for each typist | 4.5 | 6 |

All but the last make our load lighter. We expected the first two to raise our laptops for each
core, and **they did not**. With 2,000 laptops on three nodes of 4 cores, just started, the old load
(efbf1d5) and the new one (990adb4) took turns:

| Load | Deliveries a second | Nodes' cores, three runs | Seen p99 in those runs, ms |
| --- | --: | --- | --- |
| Before | 116,000 | 3.2, 2.9, 3.2 | 45, 19, 49 |
| After | 27,000 | 3.0, 3.0, 3.2 | 33, 36, 67 |

So at this size the cost follows the keys, and hardly the deliveries.

## `reconnect`

Three things changed. The reporters are spread over the load machines, where one process had all 51.
The laptops' heap is touched before the run. And each offline key has a place of its own, where
bursts of about twelve used to merge into one edit.

| The others' seen p99 while fifty reporters merge (*review*) | Each run, ms |
| --- | --- |
| As it was, on 30 nodes | 395, 862, 660 |
| Spread | 689, 430, 44 |
| Spread, on 9 nodes | 1,573, 961 |
| Spread, on those 9 nodes, with the heap touched | 89, 46, 52 |

Spreading alone did little: the stalls were the load JVM waiting for the kernel to map memory. But
the scattered keys are a much harder load. Here are all three changes together, on 30 servers of 2
cores and 6 load machines of 8, two runs of each in turn:

| Figure, ms | Target | Before, first | Before, second | After, first | After, second |
| --- | --: | --: | --: | --: | --: |
| One reporter: saved | 1,000 | 361 | 382 | 697 | 964 |
| The others meanwhile: seen p99 | 50 | 42 | 46 | 826 | 227 |
| Fifty reporters: saved | 5,000 | 3,811 | 3,789 | 31,803 | 45,062 |
| Fifty reporters: caught up | 5,000 | 6,381 | 7,132 | 4,535 | 4,013 |
| The others meanwhile: seen p99 | 50 | 413 | 514 | 261 | 601 |
| The generator's worst lateness | | 542 | 398 | 785 | 549 |

Three of those five targets are now missed, two of which the old load had met. The generator is
still late, so part of the others' wait is still its own. [Backlogs](../decisions/backlogs.md#scattered-backlogs)
goes on from here.

## What is measured

- **CPU.** A node that missed the first reading was charged for its whole life, which once showed 3.8
  cores for a node that had one (*review*). It is now left out, and a try of `capacity` then counts
  as not held.
- **The network.** One bad path gave `desk` a hot seen p99 of 65, 44 and 179 ms, against 34, 28 and
  31 with that machine replaced (*review*). The parts now test every path with bare handshakes
  first. Five seconds of that can miss a rare stall, and says nothing of the network under load.
- **Targets.** `desk` and `election` are held to the floor and the slowest round trip of the same
  run, and `hot` and `capacity` to Hocuspocus's figure from the same machines. On noisy machines that
  is easier than the fixed 20 or 50 ms before. On quiet ones, `desk` must now save in 10 ms.

## What is still unequal

Hocuspocus's clients hold no document and write no files, its small stories start with 2,940
characters where ours start empty, and it runs over loopback without TLS.
