# The heap and the collector

A node with memory to spare gets a heap of up to 1.5 GB, and with a second processor it collects with generational Shenandoah at a low priority. Its limits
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

## The limits do not grow with it

A dozen limits are parts of the heap, and nodes should agree on them. A concurrent collector also needs free room, which the heap budget would have given away.
So the room that the launcher adds is only for garbage. An operator's own `-Xmx` all counts, as before.

The heap is not touched in advance. A node that had just started was 291 MB resident, and one whose heap was all touched about 1,780.

One processor keeps G1. In an earlier trial Shenandoah took a full one-core node's seen p99 from 192 ms to 583, and such a node has no idle time to collect in.
