# The relay and the light laptops

`bench capacity` measures the nodes, a bare relay and Hocuspocus in one run, with laptops that have no text and no disk.
A light laptop reuses the Java client's own dialling and failover, so that a change to those changes the load too.

## The problem

A real laptop needs 18 MB for its copy of the big story, so ten desks needed 240 GB and could not be run. And no figure said how
far the nodes were from what the hardware allows. Two throwaway programs had shown the way: a relay, and a generator that sat each
laptop at its best node and never moved it.

## The light laptop

| Option | Verdict |
| --- | --- |
| The real client with no disk | Not built. 13,500 replicas of the big story still need 150 GB, and 9 million edits a second would be applied. |
| The real client behind a filter that hides the big story from it | Not built. The filter would have to fake the counts by which a laptop compares its two nodes. |
| A client of its own, as in the prototype | It would not follow the work on failover and idle laptops, which is what it must judge. |
| **The real `Failover`, `NodeConnection` and `StandbyWatch`, with a subscription of its own** | Built. About 250 lines repeat `Subscription`'s rules for small offers. A test holds the two to the same messages at the same sizes. |

The prototype kept a ledger of typed keys that all threads read, and readers could join a stream only at its start. Here each reader
has a count for each author and one additive checksum, so it can move or join at any time. Readers on a thread share the decoding.

A process here may have 20,000 open files, so the benchmark starts its own parts: three for `capacity`, six for `election`.

## The relay

It takes a node's place, from the same `node.json`, and answers the four HTTP requests by which a benchmark starts, meters and checks a
cluster. So the same load and the same check of answers run on both.

**Our first port was slower than the prototype.** At 9,000 laptops it took 2.03 cores against 1.66, though after a shorter warm-up.
We suspected its late acknowledgements, which set off the real failover's pings and hedges. A light laptop now answers most of its
own pings to the relay, and drops its hedges.

## Measuring release 0.1.0

Commit **71ee7eca** is a18607f3 with only these benchmarks added, and one class of the client moved. Use it as "old" in every
comparison, since today's generator speaks protocol 2.

These are single runs at its parent, 25b7ded0, on a quiet machine of 32 cores (AMD EPYC), with TLS, 6 s of warm-up and 8 s measured.
Only their printed figures were kept.

| Three one-core servers | Held within 100 ms | Missed | Cores there | Held within 20 ms | Missed |
| --- | --: | --: | --: | --: | --: |
| Relay | 12,250 | 13,500 | 2.44 | 3,750 | 5,000 |
| Nodes | 2,250 | 3,250 | 2.06 | 500 | 750 |
| Hocuspocus, one process | 1,000 | 1,250 | 0.97 | 500 | 750 |

A time limit cut the nodes' search short. The misses at 20 ms may be noise: the relay's 3,750 had 8 ms, and in another run the nodes
held 1,000 at 19 ms. A single try decides each step, so one hiccup ends a search early.

| Load | Saved p99, ms | Seen p99, ms | Nodes' cores | Generator's cores | Generator late at p99, ms |
| --- | --: | --: | --: | --: | --: |
| The desk's hot story, 3 nodes of two cores | 41 | 72 | 2.7 | 2.9 | 0.7 |
| Ten desks' hot stories, 9 nodes of two cores | 1,779 | 2,144 | 14.6 | 11.7 | 88 |

Ten desks ran on one machine for the first time, with 42,594 keys a second and every answer right. **That run is void**, because the
generator's twelve threads were full.

## Do light laptops agree with real ones?

| Laptops | Real: cores | Light: cores | Real: seen p99, ms | Light: seen p99, ms |
| --: | --: | --: | --: | --: |
| 750 | 1.42 | 1.53 | 31 | 22 |
| 1,000 | 1.28 | 1.33 | 42 | 19 |
| 1,500 | 1.50 | 1.52 | 51 | 48 |

The CPU agrees within 8%. The latency did not, below 1,500. Real laptops fsync each key on the nodes' own disk here, which no real
desk does.

## The desk after the first work on speed

`bench desk --warm-up 20 --seconds 20` ran on 71ee7eca and 54ef046c in turn, with 30 nodes and 4,200 real laptops on one machine. **Every run is void**, since
its generator was over 5 ms late. The host withheld processors in the first two pairs. The moves fell sevenfold, and **the nodes' cores did not fall at all**.

| Pair | Commit | Hot saved p99, ms | Hot seen p99, ms | Nodes' cores | Moves | Generator late at p99, ms |
| --: | --- | --: | --: | --: | --: | --: |
| 1 | 71ee7eca | Timed out | | | | |
| 1 | 54ef046c | 594 | 1,162 | 13.1 | 672 | 203 |
| 2 | 71ee7eca | 543 | 1,218 | 12.2 | 4,158 | 107 |
| 2 | 54ef046c | 426 | 901 | 13.0 | 590 | 190 |
| 3 | 71ee7eca | 221 | 836 | 14.1 | 5,184 | 45 |
| 3 | 54ef046c | 65 | 143 | 14.1 | 617 | 23 |
