# The heap and the collector

A node with memory to spare gets a heap of up to 1.5 GB, in huge pages, and keeps G1, with a young generation of 256 MB and almost no marking. Its limits
stay those of 512 MB, and thirty nodes on one machine keep [the small heap](collector.md).

## The problem

To stay within 512 MB resident, a busy node's heap stayed near 300 MB with 215 live. G1 marked without rest, and paused the node 7% of the time.
A key needs three homes, and [a pause costs it three times its length](the-tail.md). A saved p99 of 25 ms therefore needs pauses of a few milliseconds, or almost none.

## Stopping collectors cannot pause briefly

Three one-core nodes of one cluster ran different options under `capacity --only 2500`, for 40 s after 35 s of warm-up. These are single runs on a **busy machine**,
where a compiler shared the cores for part of the time, and the nodes had unequal shares of the laptops. So only the pauses' order of size means anything.

| Collector | Heap, MB | Young, MB | Pauses | Median, ms | Paused, % |
| --- | --: | --: | --: | --: | --: |
| G1, as it was | 232 | Up to 96 | 13 | 30 | 1.1 |
| G1, with no marking | 1,500 | 128 | 11 | 30 | 0.8 |
| G1, with concurrent refinement | 1,500 | 32 | 39 | 23 | 3.9 |
| Parallel, tenuring at once | 1,500 | 32 | 50 | 16 | 3.8 |
| ZGC | 1,500 | | 3 | Under 1 | 0 |
| Generational Shenandoah | 1,500 | | 4 | Under 1 | 0 |

A smaller young generation hardly shortens a pause, whose work is the stories that were typed in. Serial was not run again.
ZGC cannot use the AOT cache that G1 writes, and its heap is shared memory, for which this kernel gives no huge pages. Shenandoah loads that cache whole.
Compact object headers were on already, and stay on; they were not timed.

The logs also showed marking that was started by loading classes, so the metaspace now has a threshold of 256 MB.

## But collecting beside the keys costs more

From that table we chose generational Shenandoah, and shipped it for a quarter of an hour ([the patch](heap-and-collector-shenandoah.patch.txt)). **That was a wrong guess.**
On a quiet machine of 32 cores, each triple of one cluster then had another collector, all with 1,500 MB and the concurrent threads at nice 19. The load was
`election --case desks --desks 5 --nodes 9 --cores-per-node 2`, for 70 s after 35 s of warm-up, on a trial of [the beat](the-beat.md) without the other changes that were then under way.
The figures are the nodes' own histograms, in two runs. The generator was 2.4 and 2.6 ms late.

| Collector | Its CPU, % of a core | Paused, % | Longest pause, ms | Saves over 20 ms, % | Over 50 ms, % | Waits for the core over 20 ms, % |
| --- | --: | --: | --: | --: | --: | --: |
| **G1, 256 MB young** | 2, 2 | 1.2, 1.2 | 49, 50 | 21, 31 | 2.4, 3.8 | 0.11, 0.26 |
| Generational Shenandoah | 10, 11 | 0.14, 0.15 | 14, 13 | 45, 51 | 9.3, 11 | 0.93, 1.2 |
| ZGC | 8, 8 | 0.18, 0.18 | 12, 13 | 61, 55 | 15, 13 | 1.6, 1.4 |

The nodes were about 80% full, so a concurrent cycle had no idle time to work in. Each collector was always on the same triple, and the triples wait for each other's hot stories.
The whole cluster's saved p99 was 217 and 226 ms. A third run, and three of another set (no collection at all; Shenandoah at the usual priority; and without generations), passed
their time limit and gave no figures. We do not know why.

The two were then compared on the whole product, in three alternating runs at five desks, with hot stories of 200,000 characters. **All are void**, since the generator was 6.5 to 19 ms late.
G1 had a young generation of 128 MB here, and Shenandoah nice 10.

| Collector | Hot saved p99, ms | Hot seen p99, ms | Nodes' cores | Resident, GB |
| --- | --- | --- | --- | --: |
| **G1** | 227, 195, 108 | 417, 291, 218 | 15.7, 15.3, 14.2 | 0.9 |
| Generational Shenandoah | 323, 368, 338 | 430, 489, 442 | 16.1, 16.4, 15.7 | 2.05 |

A key cost 664 to 771 µs and 38 to 47 kB there, and 9,500 laptops moved during the measured time. Those nodes still had [the bound on a turn's messages](shedding-by-story.md#what-failed-on-a-saturated-core).

**G1 alone will not give a p99 of 25 ms**, since a node is still paused 1.2% of the time. That needs less garbage, or idle processors and then another trial of Shenandoah.
Search took 0.26 to 0.30 of a core on each node, for one list a second.

## The limits do not grow with it

A dozen limits are parts of the heap, and nodes should agree on them. And room that the heap budget gave away would bring the marking back.
So the room that the launcher adds is only for garbage. An operator's own `-Xmx` all counts, as before.

The heap is not touched in advance. A node that had just started was 275 MB resident, and one whose heap was all touched 1,770 to 1,900.

One processor gets a young generation of 128 MB, since one thread collects it. That size was not compared with others.
