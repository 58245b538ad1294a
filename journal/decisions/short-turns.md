# Short turns, and a crowd in slices

A node batches for the shortest time that leaves its core thread a quarter idle, and writes to a crowd in slices behind votes and acknowledgements.
Small writes go from the TLS engine straight to the socket, and a tick visits only the sessions that are due.

**The constants are reasoned, not tuned.** All our own runs were on a machine with a load of 100 to 180 on 32 cores, where the relay itself had a
seen p99 of 663 ms. Every one of them was void by the generator's lateness. The targets for capacity are missed.

## The problem

`BusyBatching` went to its longest delay, 25 ms with turns of 4 ms, once the core thread was 60% busy, and stayed there until it was 25% busy.
So a save took 24 ms around a write of 2 ms. A profile of one node at 1,500 laptops, before these changes (480 µs and 23.6 kB a key):

| Part | Share, % |
| --- | --: |
| Other nodes' forwards and votes | 16.5 |
| Writes to laptops, of which the system call is 7.9 | 14.2 |
| The disk's thread | 19.3 |
| Gathering commits, and voting | 8.8 |
| Compiler | 6.5 |
| Collector | 5.1 |
| Writes to nodes, of which the system call is 1.7 | 4.1 |
| Laptops' offers | 3.9 |
| Ticks and sweeps | 3.7 |

The roofline of a write is its system call. The relay took 93 µs a key at 3,000 laptops on the same cores.

## Each change

| Change | What it gained alone |
| --- | --- |
| `DirectWriter` | A write to a laptop fell from 1.80 to 1.49 times its system call, in profiles. Side by side at 600 laptops, a key fell from 767 to 727 µs, and from 31.3 to 29.3 kB. That is one pair of runs; the prototype had shown 8 to 11%. |
| `BatchDelay` | It spends CPU to save time. Side by side at 600 laptops on starved cores, its first form raised a key from 737 to 794 µs, and seen p99 from 324 to 351 ms. Its gain on a quiet machine was not timed alone. |
| `CrowdWrites`, one encoding for all readers, and a period that counts readers on all nodes | Not timed alone: both runs of `desk` passed their time limit. By the formula, the desk's hot story on 30 nodes is sent every 15 ms, where it was 3 ms or 1.5 saves. |
| `TickWheel`, and sweeps in slices | Not timed alone. An idle session is visited about once a second in place of ten times. Stories are all still visited each second, 256 at a time. |
| At most 50,000 broadcasts a second | Not timed. It should halve the hot stories' packets in `election`, for the generator too. |

On a quiet machine, fff25e02 had these figures in three runs each, after 20 s of warm-up. It also has the journal and the cheaper votes.

| Laptops | Seen p50, ms | Seen p99, ms | Cores | µs a key | kB a key |
| --: | --- | --- | --: | --: | --: |
| 1,500 | 5 | 26, 28, 177 | 2.3 | 505 | 20 |
| 3,750 | 51 to 79 | 177 to 248 | 2.5 | 226 | 15 |
| 6,000 | 146 to 259 | 715 to 1,086 | 2.8 | 154 | 11.7 |

[The release](yardsticks.md) took 1.5 cores at 1,500 laptops, with a seen p99 of 48 ms. So at that load short turns cost half as much CPU again.

`saturation --laptops light --holds 500` at 494d8f57, on starved cores, saved all of 9,000 keys a second at four times the load. The worst wait was 1.3 s, and no hold or
kill failed. That is less than four times a quiet node's capacity. `overload` passed its time limit while it was still making its story, and `election` was not run.

## What failed, and wrong guesses

- **We first told laptops that a node is busy only from a delay of 16 ms.** On starved cores they then took slowness for a fault. Beside the old
  code, at 600 laptops, there were 39 moves against 0, a key took 766 µs against 694, and seen p99 was 821 ms against 206. A node again says so from 60% demand.
  We did not repeat that comparison afterwards.
- **Two collector threads on one core are not why pauses are long.** Three nodes of one cluster had different options at 1,500 laptops:

| Options | Median pause, ms | Pauses in 22 s | CPU, % |
| --- | --: | --: | --: |
| The defaults | 32 | 10 | 73 |
| One collector thread | 31 | 10 | 73 |
| That, tenuring after one collection, and huge pages | 31 | 11 | 74 |

- Reading laptops' sockets is about 4% of a key, so a decoder of our own was not built.

## What is next

[The work on the tail](the-tail.md) has since taken up the first three.

1. **The pauses are the likeliest cause of the tail.** Each node was paused for 1.5% of the time, so they are inside the p99. Half of a pause scans old objects that
   point to young ones, and half copies 3 to 4 MB of survivors. Less garbage makes them rarer, and keeping recent edits as bytes would make them shorter.
2. **The C2 compiler** took 36 to 42% of a node's CPU in its first minute on starved cores, and 10% after that. On one core it competes with the core thread. Try a lower priority for it.
3. Tune `BatchDelay`'s target of 75%. A node at that load needs three times a pause's length to catch up after it.
4. An acknowledgement could wait for its story's batch on a busy node, as the relay's does. We estimate one packet in twelve.
5. Growth is not built: a crowd still spreads over all nodes, guests decode and encode each batch, and every node dials every other.
