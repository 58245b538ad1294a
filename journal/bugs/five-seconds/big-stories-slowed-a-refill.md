# Big stories slowed the refilling of a disk

An empty disk now copies as many stories at a time as would fill a quarter of its heap, judged by those
that it has just copied. It starts with 12 and four buckets from each peer, and goes up to 256 and 128.

**How it showed.** On a crowded machine, `FullMemoryTest`'s emptied node had 1,016 of 1,024 shards after 90 s.
Repeated by hand, the refill was slow, not stuck. Apart from that,
[a check](../../runs/promise-checks.md#seed-2202-at-eaae441b) saw a small desk take 6.9 s.

**Cause.** [The wider refill](refilling-a-disk-takes-over-five-seconds.md) copied 256 stories at a time, or 32
while memory was short. But how full the memory is says little about the stories still to come.

- An empty node's memory is not short, so it listed every bucket at both sources, and queued each of 40 big
  stories twice, with room for 11. Nodes kept giving up loads for want of room, and loaded stories again for
  their second copies.
- A few big stories that are open keep memory short, and so hundreds of small ones went 32 at a time.

| | Before the wider refill | With it | Now |
| --- | --: | --: | --: |
| 40 big stories on real nodes that share two busy cores, s | 19, 25 | 59, or the node died | 21 to 33, in seven runs |
| 600 small stories and 8 open big ones, simulated, s | not run | 7.2 | 2.7 |

Restarting the sources made no difference in the simulator, which has no cold JVMs. So the second cause
may explain the check's 6.9 s, but that is not shown.

**Fix.** `RepairQueue` keeps a moving average of the sizes of the stories that it has copied. That limits the
copies and the listings. Limiting only the copies was tried first, and real nodes were no faster.

**What is left.** A listing gives no sizes, so after many small stories many big ones can still be queued together.

**Test.** `RefillWithBigStoriesTest`.

**Cost.** A refill of small stories starts more slowly: 1.7 s for 1.4 s, for 600 simulated stories.

**Seen again.** At 72705266, with a load of over 100 on 32 cores, `FullMemoryTest`'s emptied node had 1,018 of 1,024 shards after
90 s. The test had then taken 390 s, and takes 84 s at half that load. No node died. We take this for
[the slow refill](refilling-a-disk-takes-over-five-seconds.md), but did not rule out a stall.
