# Fan-out: at once, or in batches

A node batches its broadcasts to laptops for 0.4 ms × √readers, and for at least the time that a
save usually takes. Sending at once is about 2 ms faster when there is room to spare, but 25 ms
slower when the network is full, and the peak is when it matters.

The nodes have since come to [send together](sending-together.md), with one delay of at least 1.5
saves in place of the two below.

## The problem

The hot story takes 675 keys a second and has 1,350 readers, which is 900,000 deliveries. At the
[baseline](../runs/baseline.md) it missed its seen p99 of 20 ms by almost double. A profile of a node showed
nothing: its core thread was busy 15% of the time, mostly in system calls. The cost was in packets.
On the virtual machines that we had, the network's own processes took twice the CPU of the node, and
a bare round trip and fsync went from 1.4 ms to 5 ms when we sent more.

So the question was how many packets a keystroke is worth.

## How long to delay a batch

A scratch build changed the batching delay every five seconds within one `desk` run, so that all
settings met the same noise. These are medians of the p99 of each second, in ms, for the hot story.

| Delay to laptops, to guests, ms | 2-core nodes, 8 load machines: saved | seen | 4-core nodes, 24 load machines, three runs: seen |
| --- | --: | --: | --- |
| 0, 0 | 38 | 77 | |
| 2, 1 | 41 | 72 | |
| 3, 1 | 34 | 51 | 19.5, 16.7, 17.2 |
| **4, 2** | 34 | 52 | **17.7, 24.3, 16.3** |
| 6, 1 or 2 | 32 | 48 | 18.3, 20.2, 18.1 |
| 8, 2 or 3 | 25 | 43 | 19.3, 19.5, 20.2 |

The second set had a small hot story, to start sooner, and came after [steering](steering.md). Where
the network is saturated, waiting longer is simply faster. Where it is not, the curve is flat, and
the last watcher pays every millisecond of delay, since one of 30 nodes has always only just sent.

The baseline delayed by a millisecond for each ten readers of the story, and at most 8. That is
wrong for ten hot stories on one node, each of which looks modest. A delay of t costs t in waiting
and readers / t in writes, and their sum is least when t grows as the square root of the readers. So
`FanOutDelay` takes that root, over the readers of all the node's busy stories. Fewer than ten
readers never wait.

## A delay that follows the load

No one length suits every machine. On quiet separate machines a shorter delay was quicker, and on
one full machine a longer one. A node cannot see how busy its neighbours or the wire are, but it
does see how long its saves take. So the delay is now also at least the median time of a save
(44788b3). These are medians of each second's figure for the hot story, in ms, with the setting
changed every three seconds within one run.

| One full machine, with a delay of at least | Saved p99 | Seen p50, p99 |
| --- | --: | --- |
| No save | 39 | 27.6, 65 |
| **One save** | 35 | 27.1, 55 |
| Two saves | 28 | 24.1, 52 |

Our first choice was one and a half. On separate machines that had a seen p99 of 23.8 ms against
20.0 with none, so it became one (6f42cb6).

Then three alternating runs showed the tuned code **no better than the baseline** at being seen: p50
10.7 to 11.8 ms against 9.9 to 11.2, and p99 36.2, 20.3 and 22.7 against 23.0, 20.9 and 23.3.
Counting the readers of all busy stories had lengthened the delay on the nodes that steering had
given a popular story, and the last watcher pays the longest delay. Since the time of a save now
covered a loaded machine, the factor on √readers could shrink:

| Separate machines: factor on √readers in ms, to laptops and to guests | Saved p99 | Seen p50, p99 |
| --- | --: | --- |
| 0.6, 0.3 | 6.4 | 10.7, 15.2 |
| **0.4, 0.2** (2e9a955) | 7.1 | 9.1, 13.7 |
| 0.4, 0.1 | 7.6 | 9.2, 14.7 |
| 0.24, 0.06 | 7.7 | 8.3, 31.2 |
| The same, and at least half a save | 7.8 | 8.1, 13.1 |

The last two differ only by noise, which shows how little these p99s can decide. We chose the
setting that gave most of the gain in the median for the fewest packets.

## A guest counts its own votes

A typist on a guest used to hear of a save after five hops and a home's batching delay: the homes
told each other, and then streamed the edit to the guest. Now each home also sends its vote to the
guest that offered the edit (1409a2e). That is three more packets a key, and one hop fewer. Within
one run on separate machines, the hot story's saved p50 and p99 went from 5.7 and 12.6 ms to 4.8 and
9.7. On one full machine they went from 7.8 and 40 to 7.0 and 35.

Sending every guest all the unsaved edits and votes would cut the same hop from *seen*. It was not
built: a guest would then wait for the second of three homes' batches and not the first, which gives
the hop back.

## Sending at once

Commit 54db147 has no batching delay at all. On the larger set of machines, in one full `desk` run,
its hot story was seen at p50 9.8 ms and p99 65 ms, and the laptops used 15.6 cores. The next run
batched (87605d9, which also does not steer), and had 11.5 ms, 105 ms and 12.2 cores. Both tails
were a few stalls that neither design causes. So with room to spare, sending at once is about 2 ms
quicker; without it, the table shows it 25 ms slower. Batching stays, because the peak is when it
matters.

The later code was switched between the two every three seconds, four times each. At once, the hot
story was saved at p50 5.9 and p99 12.8 ms, and seen at 10.9 and 24.8. With batching it had 4.8 and
9.7, and 12.6 and 20.0; the other stories gained 2.5 ms at p99 too. In one run of `failover`,
sending at once had a worst save of 164 ms when a rack was killed and 182 ms when one was paused,
the same as with batching.

## Packets that nobody waits for

A keystroke used to cost about 16 packets between nodes, and half of them told a node something that
nobody there was waiting to hear. The first attempt let those wait 20 ms for another message to
share a packet with. That saved little: with 30 nodes, a given pair exchanges a message about every
80 ms. Now a node tells the homes whether any user is waiting there (`Pace`), and if not its votes
and streams go with the next heartbeat, up to 250 ms later (1953f18). No promise depends on them,
because whoever starts to wait says so first, and that flushes the queue. This was not measured by
itself.

## Wrong guesses

- That the load generator's garbage collector made the tail. Changing it made set-up a quarter
  quicker and the tail no better. Touching its heap beforehand did remove the generator's own
  stalls, from 58 ms to 5.
- That the kernel's congestion control, BBR, was holding back small packets. With CUBIC on every
  socket the hot story's seen p99 was 58 ms, against 43 in the run before. Having laptops delay
  their acknowledgements did nothing either.
- That the machines were slow because we loaded them. With no load at all, a TCP handshake between
  two of them took 2.2 ms, and 4 to 22 ms at p99, and some lost up to 1.7 of their 4 cores to other
  tenants. No thread of ours waited for a core. The last screen waits for the slowest of 45 or 50
  machines, so the benchmark now also measures a bare round trip to the slowest.
- That the nodes' collector made the remaining tail. In a run that logged them, the longest pause on
  any of 30 nodes was 17 ms, while the hot story's worst wait was 139 ms.
