# What the tail of five desks is made of

**The target of 25 and 100 ms is missed.** With [search mended](../decisions/lists-under-load.md), the tail is the collector, and threads that wait for a processor. No setting that we tried removed it, so the defaults stay.

## The runs

Each row is one run of `bench election --case desks --desks 5 --characters 200000 --nodes 9 --processes 3`, with a new seed and checked texts, on a machine of 32 cores that ran nothing else.
Each measured 45 s, after 35 s of warm-up in the first table and 45 s in the second. That is too short to decide a tail, no setting was repeated, and only the printed figures were kept.
All but the first are void, since the generator was over 5 ms late. [The patch](five-desks-tail.patch.txt) has the switches, and the script that read the scheduler's statistics.

- *Pooled* nodes share 21 cores, and the others have two each.
- *Slices* asks Linux for time slices of 0.3 ms for `core` and `disk-write`, and of 0.5 ms for `io-loop`, so that they run sooner when they wake.
- *Shenandoah* is the generational one, with [the earlier options](../decisions/heap-and-collector-shenandoah.patch.txt), at the usual priority.
- *Withheld* is what the machine's host took, in cores. *Core waits* is the share of the time in which that thread was ready and had no processor.

Before the indexer asked once for 32 stories:

| Setting | Withheld | Hot saved p50, ms | Saved p99, ms | Seen p99, ms | Late p99, ms | Paused, % | Core waits, % | Nodes' cores |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Default | 0.25 | 26 | 189 | 300 | 4.7 | 1.58 | 23 | 14.7 |
| Slices | 0.03 | 19 | 108 | 188 | 6.4 | 1.11 | 19 | 13.8 |
| Slices, Shenandoah | 0.00 | 20 | 131 | 227 | 6.0 | 0.06 | 23 | 14.7 |
| Slices, 768 MB young, half the beat | 0.03 | 21 | 139 | 218 | 14.1 | 0.73 | 25 | 14.9 |
| Slices, Shenandoah, pooled, one I/O thread | 0.01 | 15 | 49 | 154 | 7.2 | 0.01 | 7 | 15.4 |

After it, with that day's first savings on the core thread, and a generator with half as many threads again:

| Setting | Withheld | Hot saved p50, ms | Saved p99, ms | Seen p99, ms | Late p99, ms | Paused, % | Core waits, % | Nodes' cores |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Default | 3.29 | 26 | 170 | 257 | 7.3 | 1.07 | 19 | 12.4 |
| Slices | 0.72 | 15 | 116 | 205 | 9.2 | 0.81 | 13 | 11.8 |
| Slices, Shenandoah | 0.84 | 19 | 211 | 344 | 8.5 | 0.04 | 19 | 13.2 |
| Default, pooled | 0.14 | 16 | 66 | 134 | 10.9 | 0.76 | 10 | 14.4 |
| Shenandoah, pooled | 0.12 | 16 | 59 | 126 | 10.7 | 0.00 | 13 | 15.4 |

A sixth run (slices, Shenandoah, pooled, one I/O thread, crowds every 40 ms) gave no figures: a generator ran out of open files while its laptops dialled. We do not know what made them dial.

## What they show

- **G1 pauses a node for about 40 ms every 5 s**, so nearly every second has a pause on one of the nine. In the pooled run the median second's p99 was 63 ms. That needs a fifth of today's garbage, or shorter pauses.
- **Shenandoah needs spare processors.** Pooled, its quiet seconds had a p99 of 19 to 37 ms, but others over 100, and the whole run was hardly better than G1's. On two cores it was worse again, and it takes 2 GB.
- **Two cores are too few for a node of this load.** Its threads use 1.3, and yet each waits for a processor for a seventh of the time or more. Pooling halved the tail.
- **A larger young generation only makes pauses longer**: 46 ms at the median, against 26.
- **A hot story's key is seen 15 to 30 ms later** than its save and half a period explain. The last of 1,350 readers decides, so that is probably the slowest of nine I/O threads and of the generator's threads. It was not measured.

## What failed

- **More threads for the generator**, six a process where it had four, and at most 128 sockets in a turn (f90070c0). They took 7.6 cores where they had taken 6.3, waited five times as long for a processor, and were later. It was undone.
  They wait although half of their cores are idle, so one thread pinned to each core is the next thing to try.
- **The slices are not proven.** Both pairs favour them, but in both the host withheld more from the default run. A smaller trial on seven cores overloaded its generator, and showed nothing.
