# A busy node batches, and what a core holds

A node whose core thread is over 60% busy with keystrokes spaces out its turns and batches its
deliveries for 25 ms, and a standby gets a third of the heartbeats. On equal terms a busy core now
holds 1,047 laptops where it held 405, and Hocuspocus holds 843, so **twice Hocuspocus is missed**.

## An equal comparison

We had measured 613 laptops for each busy core against Hocuspocus's 1,053. But we had TLS, a
tunnelled network and four cores for each node, and it had loopback and no TLS. Now both have one
machine and loopback, and TLS or none. Each node has one core (`--node-cores`), as Hocuspocus has
one thread.

All five of these ran at the same time, on their own cores of one virtual machine, for three
searches each. A try of ours is 10 s, after 6 s of warming up, and the nodes had first run for 30 s.

| System | TLS | Laptops held | For each busy core | Median, against Hocuspocus |
| --- | --- | --- | --- | --: |
| Hocuspocus, as first measured | No | | 1,053 | |
| Quillhouse, as first measured | Yes | | 613 | 0.58 |
| Hocuspocus | Yes | 750, 750, 750 | 806, 843, 852 | |
| Quillhouse before (f21815ad) | Yes | 1,000, 1,500, 1,000 | 404, 552, 405 | 0.48 |
| **Quillhouse after** | Yes | 1,500, 1,500, 2,250 | 1,047, 1,045, 1,310 | 1.24 |
| Hocuspocus | No | 1,000, 1,000, 1,000 | 1,099, 1,111, 1,087 | |
| **Quillhouse after** | No | 1,500, 2,250, 3,000 | 1,085, 1,348, 1,701 | 1.23 |

**The correction alone did not help us**: 0.58 became 0.48. We had expected the opposite. The old
nodes filled 2.5 of their 3 cores with only 1,000 laptops, and became efficient only when their
queues were too long.

Read the gain with care. For each core that it is *given*, a cluster holds 500 laptops, and
Hocuspocus 750. The searches are coarse, and ours improved from first to last, presumably as the
compiler finished. Neither figure counts the kernel's own disk threads. "After" is older than
[sending together](fan-out.md), with which it was then merged.

## Where the time goes

These are single runs with TLS, summed over three nodes, on a machine that ran other trials too.

| Code | Laptops | Cores for a node | µs a key | Packets to laptops, a key | To peers | Fsyncs | Rounds of pledges |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before | 2,500 | 6, shared | 618 | 5.0 | 0.99 | 0.195 | 0.161 |
| Before, overloaded (p99 1.2 s) | 3,750 | 1 | 258 | 3.3 | 0.13 | 0.043 | 0.096 |
| After, with a delay of 40 ms | 2,500 | 1 | 331 | 3.6 | 0.26 | 0.073 | 0.005 |
| The same (p99 0.25 s) | 3,250 | 1 | 258 | 3.4 | 0.17 | 0.050 | 0.021 |

An overloaded node batches by itself, and is then more than twice as cheap. So we batch on purpose,
before the queue forms. What remains, from async-profiler with the kernel's frames:

| Work | Share of all CPU, % |
| --- | --: |
| Writes to laptops, mostly in the kernel | 29 |
| Peers' messages: checking, logging and counting votes | 18 |
| The collector, mostly G1's refinement | 11 |
| RocksDB's writes, with their fsyncs | 11 |
| Gathering writes, and voting after them | 7 |
| Each tick's walk over connections and stories | 4 |
| Laptops' offers | 3 |

Twice Hocuspocus would be about 195 µs a key at a p99 of 100 ms, and we take 255 to 320. No method
of ours has 2%. Most stories have one or two laptops, so their writes cannot be shared. The tail is
the nearer limit: our searches ended with the nodes half idle, and we have not found why.

## The design

- **The signal is demand for CPU**: the time that the core thread ran or waited to run. Queueing
  delay comes too late, and CPU time alone hides a crowded machine. It counts only above 500 offers a
  second, so a backlog does not start it. A node at the desk gets about 140, and never batches so.
- **Turns are at least 4 ms apart**, so keys share packets to peers and fsyncs.
- **Every story's deliveries are 25 ms apart**, or half the [gap](saturation.md) of an overloaded node.
- **Laptops are told `Busy` with a gap of 1 ms**, so they close their watches and do not flee. The
  price is that they notice such a node's pause after 1.2 s, and not 0.1.
- **A standby's heartbeats are 1.2 s apart**, always. They cost a write for each key. A
  dead standby is noticed after 2 s, and not 1.2.

## What lost, or was left

These were settings of uncommitted code, each run once at 3,750 laptops, where an early form of the design took
242 µs a key.

| Option | µs a key | Verdict |
| --- | --: | --- |
| No spacing of turns, and no refinement | 260 | Twice the fsyncs and wake-ups |
| No concurrent refinement in G1 | 236 | Within the noise, and the p99 doubled |
| That, with huge pages | 246 | No gain |
| The serial collector | 253 | No gain |

- A gap of 40 ms between offers merged almost no keys, and would use up the 100 ms.
- A plain file in place of RocksDB's log could save only the 4% that its memory table takes.
- [Passive homes](passive-homes.md) stay passive beside standbys: one woke for 1,000 keys or fewer.
  We did not switch them off again, so their gain is still the 2 to 7% that was measured then.
