# Fan-out: at once, or in ticks

## The problem

The hot story takes 675 keys a second and has 1,350 readers, which is 900,000 deliveries. At the [baseline](baseline.md) it missed its seen p99 of 20 ms by almost double. A profile of a
node showed nothing: its core thread was busy 15% of the time, mostly in system calls. The cost was in packets. On the virtual machines that we had, the network's own processes took
twice the CPU of the node, and the floor, a bare round trip and fsync, went from 1.4 ms to 5 ms when we sent more.

So the question was how many packets a keystroke is worth.

## How long to rest between sends

A scratch build changed the rest every five seconds within one `desk` run, so that all settings met the same weather. These are medians of the p99 of each second, in ms, for the hot story.

| Rest to laptops, to guests | 2-core nodes, 8 load machines: saved | seen | 4-core nodes, 24 load machines, three runs: seen |
| --- | --: | --: | --- |
| 0, 0 | 38 | 77 | |
| 2, 1 | 41 | 72 | |
| 3, 1 | 34 | 51 | 19.5, 16.7, 17.2 |
| **4, 2** | 34 | 52 | **17.7, 24.3, 16.3** |
| 6, 1 or 2 | 32 | 48 | 18.3, 20.2, 18.1 |
| 8, 2 or 3 | 25 | 43 | 19.3, 19.5, 20.2 |

The second set had a small hot story, to start sooner, and came after [steering](steering.md). Where the network is saturated, waiting longer is simply faster. Where it is not, the curve is flat, and
the last watcher pays every millisecond of rest, since one of 30 nodes has always only just sent.

The baseline rested a millisecond for each ten readers of the story, and at most 8. That is wrong for ten hot stories on one node, each of which looks modest. A rest of t costs t in waiting and
readers / t in writes, so `Tempo` takes the square root, of the readers of all the node's busy stories: 4 ms at the desk, and 13 ms at ten desks. Fewer than ten readers never wait.

## Sending at once

Commit 54db147 has no rest at all. On the larger set of machines, in one full `desk` run, its hot story was seen at p50 9.8 ms and p99 65 ms, and the laptops used 15.6 cores. The next run rested
(87605d9, which also does not steer), and had 11.5 ms, 105 ms and 12.2 cores. Both tails were a few stalls that neither design causes. So with room to spare, sending at once
is about 2 ms quicker; without it, the table shows it 25 ms slower. Resting stays, because the peak is when it matters. `failover` was not run for this side.

## Packets that nobody waits for

A keystroke used to cost about 16 packets between nodes, and half of them told a node something that nobody there was waiting to hear. The first attempt let those wait 20 ms for company. That saved
little: with 30 nodes, a given pair exchanges a message about every 80 ms. Now a node says whether anybody is waiting at it (`Pace`), and if not its votes and streams ride on the next pulse, up to 250 ms later (1953f18).
No promise depends on them, because whoever starts to wait says so first, and that flushes the queue. This was not measured by itself.

## Wrong guesses

- That the load generator's garbage collector made the tail. Changing it made set-up a quarter quicker and the tail no better. Touching its heap beforehand did remove the generator's own stalls, from 58 ms to 5.
- That the nodes' collector made the rest of it. In a run that logged them, the longest pause on any of 30 nodes was 17 ms, while the hot story's worst wait was 139 ms.
