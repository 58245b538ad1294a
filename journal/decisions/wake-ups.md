# Waking a thread is the cost

A node spent 180 µs for each wake-up of its core thread, where a busy thread handles a keystroke in
30, so a node's first 128 clients are served on its core thread. Together with other changes, some
of which help only our benchmark, save p99 on one full machine fell from 79–137 ms to 16–18 ms.

## The problem

With 30 nodes and 4,200 laptops on one machine of 32 cores, `desk` saw the hot story at p99 120 to
300 ms, though six cores were idle. Every profile was flat.

Dividing each thread's time by how often it was woken showed why. A node's core thread spent
**180 µs outside the kernel for each wake-up**, and its disk thread 130 µs on a write of three small
keys. The same thread, kept busy, takes about 30 µs for a whole keystroke. We infer that a thread
wakes with cold caches and predictors, and pays for each line of code that it touches. So we stopped
looking for slow code, and counted wake-ups.

## What changed

The host's speed varied twofold within minutes, so each trial says how it was compared. The *small
desk* is 12 nodes and 1,680 laptops on 12 cores, with its files in memory. Times are the hot
story's, in ms.

**A node's first 128 connections are on the core thread's own event loop** (d0b72b9). A key used to
cross to the core thread and back. Alternate runs:

| | Saved p99 | Seen p50 | Seen p99 | Nodes' cores |
| --- | --- | --- | --- | --- |
| Small desk, on an I/O loop's thread | 17.0, 21.1 | 10.9, 12.8 | 27.2, 31.0 | 6.9, 6.9 |
| **On the core thread** | 10.0, 14.2 | 7.3, 8.8 | 18.2, 23.2 | 6.0, 6.0 |
| `hot` on 3 nodes with cores to spare, on an I/O loop's thread | 3.6, 4.7 | 4.8, 5.2 | 7.7, 8.4 | |
| On the core thread | 4.7, 3.8 | 5.0, 4.4 | 8.0, 7.5 | |

It has a price. A review found that 120 visitors without a token could now keep the core thread from
its work, [for up to 0.77 s](../bugs/earlier.md). So HTTP bodies that come in many tiny fragments are refused,
and only 16 such visitors are let onto it at a time (1a04bef), and the rest go to the other I/O
loops. We did not time the floods again after that.

**Only one home sends to a guest at once, not three** (af41748; [since removed](pruning.md)). In a
busy story two packets of every three only repeated the first. Now the home in the guest's own rack
sends at once, and the other two every 25 ms. If that home stops unnoticed, its guests' readers wait
those 25 ms, or up to 250 for the last keys before a lull. Typists do not, since their guest counts
votes. We had [turned this down](steering.md) before guests did that. These are medians of each
second's figure, with the setting changed every three seconds within one full `desk`:

| The other two send | Saved p99 | Seen p50, p99 |
| --- | --: | --- |
| At once, as before | 32.4 | 22.8, 54.3 |
| **Every 25 ms** | 22.9 | 19.4, 40.0 |
| Every 100 ms | 23.9 | 21.3, 40.8 |

**Laptops in one process share an event loop if they share a node** (0d6aaf4). Each of a node's
sends used to wake all 32 of their loops. This helps `quillhouse laptops` and the benchmarks, and
**does nothing for real laptops**, which share no threads. One run each of the small desk had a seen
p99 of 47 ms with laptops spread over 11 loops, 37 over 4, and 26 with a loop for each node. At full
size, 12 loops had 97 and 110 ms where 32 had 130 to 223, but 600 opens need every core.

**The training run for the ahead-of-time cache now includes many typists** (68e5a05), so that the
JVM's cache holds the compiler's profiles. Four nodes of each kind ran side by side in one desk,
twice. In ten seconds after the warm-up a node's core thread and compilers took 2.9 s in both runs,
against 3.8 and 3.6 with the old cache. It makes `build` about 15 s longer. A node that has run for
long gains nothing.

Together, and with [the flat tree](data-structure.md), in three runs of each in turn:

| Full `desk`, one machine, ms | Before (b7cdf68) | After (8d5cea1) |
| --- | --- | --- |
| Saved p99 | 137, 99, 79 | 17.4, 17.6, 15.8 |
| Seen p50 | 73, 58, 55 | 14.6, 13.4, 13.0 |
| Seen p99 | 212, 152, 121 | 33.6, 31.2, 29.0 |

A later run, on another host, had 24 ms to save and 43 to be seen. None of this has been measured on
separate machines. No test pins the limit of 16.

## What lost, or was left

These were flags and scratch settings, so there is no commit to name.

- **Gathering the hot story's readers on a third of the nodes**, so that the rest need not follow
  it. In one run of each, seen p50 and p99 went from 5.6 and 13.0 ms to 8.6 and 18.6, for no less
  processor time. That run also lost the grouping of laptops above, so it is weak evidence.
- **A batching delay of two saves' time, not one.** On the full machine it had 15.2 ms to save and
  32.9 to be seen, against 22.9 and 40.0. But one and a half [lost on separate
  machines](fan-out.md), and those matter more.
- **256 connections on the core thread**, so that a desk's node needs no other I/O loop: 30.7 ms
  against 42.8, in one run each. That is inside the spread of runs at 128, and a crowd that large
  would hold up the core's votes.
- **G1 for the laptops**: 39 ms, and its pauses made the generator three times as late.

## Wrong guesses

- **Huge pages for the nodes**, which we had credited with an earlier good run. Seen p99 was 223 and
  175 ms with them, and 180 and 130 without. Side by side, nodes with and without took the same
  time. That run's gain was its fewer loops.
- The serial collector, the JVM's usual inlining, and Netty's older allocator. Side by side, none
  made a node's core thread quicker.
