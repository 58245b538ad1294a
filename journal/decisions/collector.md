# The collector

Nodes keep G1, with a heap of at least 256 MB where it was 96. At the desk, some node is now paused
2% of the time and not 6.5%, and the largest takes about 420 MB and not 305.

[A later change](the-tail.md) set other sizes.

## The problem

The hot story's last reader waits for the slowest of 30 nodes, so any node's pause is everybody's. A
busy node also spent a quarter of a core on collecting. Its log showed why. To stay within 512 MB
resident, [marking starts when half the heap is used](memory.md). But that is half of the heap's
present size, which had stayed near 113 MB with 51 MB live. So G1 was always marking.

## The options

Three nodes of one cluster had different options, so each did the same work at the same time: 2,500
laptops of `capacity`'s load, with TLS, on a shared machine. Each group is three runs, with the
options moved to another node each time. *Aged* is one run that wrote 100,000 stories in the same way.

| Options | Collector's cores | Before, in the same runs | Aged: peak, MB |
| --- | --- | --- | --: |
| Before: at least 96 MB | | | 504 |
| **At least 256 MB** | 0.16, 0.17, 0.12 | 0.25, 0.26, 0.17 | 502 |
| `-Xms1g -Xmx4g` | 0.15, 0.16, 0.11 | the same | |
| At least 320 MB | | | 526 |
| At least 224 MB, of which 96 young | 0.08, 0.09, 0.11 | 0.28, 0.23, 0.34 | 589, after 60,000 |
| The same sizes, with Parallel | 0.04, 0.05, 0.05 | the same | |

A large young generation is cheaper, but its size is a minimum that G1 cannot take back when the old
one fills, so the node passes 512 MB. Parallel is the cheapest. But it collects the old generation
in one pause, which took 84 ms on a nearly empty heap, and we did not try it with big stories. ZGC
had lost an earlier trial, where it collapsed under 5,000 laptops. 256 MB is the most that we tried
that costs no memory at the peak.

## On separate machines

These are runs in turn, with TLS, of c9cca13 with [the trial settings](desk-latency.md) off. Their
JSON is in [trials/results/collector](../../trials/results/collector). *Paused* is the sum over all
nodes, from the collector's log. **The hosts were overloaded, so the latencies decide nothing.**

| `desk`, 30 nodes | Paused, % | Largest node, MB | Nodes' cores | Hot saved p99, ms | Hot seen p50, ms | Hot seen p99, ms |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 6.7 | 307 | 12.3 | 50 | 38 | 95 |
| 224 MB, 96 young, huge pages | 2.6 | 416 | 11.8 | 60 | 42 | 111 |
| **256 MB** | 1.9 | 423 | 12.5 | 28 | 27 | 72 |
| Before | 6.5 | 303 | 12.5 | 44 | 36 | 90 |
| **256 MB** | 2.0 | 424 | 12.4 | 40 | 35 | 92 |

| 9,000 keys a second on 3 nodes | Paused, % | Nodes' cores | Seen p99, ms |
| --- | --- | --- | --- |
| Before | 5.8, 7.2, 8.0 | 4.07, 4.22, 4.23 | 29, 60, 112 |
| 320 MB | 1.4, 1.0, 1.1 | 3.70, 3.67, 3.91 | 83, 39, 39 |

One pair of runs at 5,000 laptops on three nodes went the other way: a seen p99 of 163 ms before, and
a collapse to 22 s with 224 MB, 96 young and huge pages. That load is at the cluster's limit, and the
second run lost 3.4 cores to other tenants where the first lost 0.8. We did not repeat it.

## Wrong guesses

- That survivors were being copied too often. `MaxTenuringThreshold=1` changed little: 0.17 cores
  against 0.19.
- That huge pages mattered. They showed nothing that the sizes alone did not, in runs that were not
  side by side.
