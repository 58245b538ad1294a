# Saturation: fewer, larger offers

An overloaded node turns its own queueing delay into a gap that laptops leave between offers, and
their keys merge meanwhile. At four times its capacity a cluster now saves keys as fast as they are
typed, where it saved a quarter of them, but the slowest key takes 3.6 s and the target is 2.

![Keys saved against keys offered, in the worst of three runs](saturation.svg)

## The problem

Past its capacity a cluster collapsed, and refused nothing. `bench saturation` shows it with three
nodes on one core, which hold about 500 laptops: five to a story, at 4.5 keys a second, with TLS.
With 2,000 laptops they saved no more keys than with 500, and every hold and kill failed.

| Suspect | What we found |
| --- | --- |
| One offer for each key | The root. Laptops went on offering each key alone, however late the answers were. |
| Pledge rounds | The largest loop. Once every save is 400 ms late, every home asks for pledges for everything. One node asked 66,000 times in a step of 25 s; now it asks 1,000 times in 65 s. |
| Relays | They start at the same 400 ms. We did not count them apart. |
| Flight | Few laptops moved (0 to 11 in 100), because no other node could answer either. But each dial costs a handshake. A draft that gave a busy node only 1 s more still collapsed, with 496 connections on a node that should have had 267 (one run, on a busy machine, with a short slice). |
| Anti-entropy | Digests differ while edits are in flight, so live stories are "repaired", about 40 a second on each node. That is waste, but one round at a time cannot run away. |
| Busy peers taken for dead | Not seen. No node hung up on a peer or failed `/ready`, even in the collapse. |

## The design

- **A window.** A laptop has at most two small offers unacknowledged on a subscription, as in
  Nagle's algorithm. So the queue is bounded by the laptops, and not by the time that has passed.
- **A gap.** `LoadShedder` integrates how far the wait in `FairQueue` is above 25 ms. `Busy` carries
  the result, at most 1.5 s. At four times the load, an edit held 3.3 keys on average.
- **Patience.** Laptops give a busy node 10 s more, and the node adds the gap to its own waits
  before pledges, relays and anti-entropy.

`Busy` is a refusal in advance. Refusing an offer that has arrived would waste its reading and
decoding, and the answer, just when the node has no time. Every user gets the same gap, so nobody
starves, and sign-offs come by HTTP, which has none. A client that ignores it meets its own
[quota](quotas.md).

## Options

Each draft ran once or twice, for 10 s at four times the load, on a VM of its own. They were
settings of uncommitted code, and VMs differ, so only large differences mean anything.

| Draft | Saved p99, ms | Longest wait, ms |
| --- | --: | --: |
| The window alone | 4,020 | 4,919 |
| With the gap | 1,768 | 4,576 |
| With the gap, and a turn's slice for laptops cut from 100 ms to 5 | 2,331 | 2,773 |
| With the gap, and longer waits between nodes (the worse of two runs) | 2,080 | 2,611 |
| That, with a slice of 20 ms | 2,658 | 3,391 |
| That, with a window of one | 2,611 | 2,996 |
| That, with a gap that may grow four times as fast (**kept**) | 1,762 | 2,250 |
| The kept one, with a target of 10 ms | 2,281 | 3,012 |

The window alone ends the collapse. We expected a shorter slice to matter, by keeping the queue at
the node's door, and it showed no steady gain. The first controller never opened a gap at all: when
a turn took longer than 200 ms, its own tick took the lack of samples for an empty queue.

Afterwards we made the first 400 ms of growth hold no key back, so that a failed rack's laptops do
not slow the others when they arrive. That is reasoned, not measured.

## Results

Three VMs each ran e833bd62 (20 s a step) and then fdb463c2 (60 s a step). The table has the worst
of the three. The runs are in [trials/results/saturation](../trials/results/saturation).

| | Before, 4 times | After, 2 times | After, 4 times | After, back at 1 | Target |
| --- | --: | --: | --: | --: | --: |
| Keys offered a second | 9,022 | 4,476 | 9,029 | 2,262 | |
| Keys saved a second | 2,244 | 4,468 | 8,934 | 2,254 | 90% of the best |
| Saved p99, ms | 64,291 | 1,712 | 2,722 | 1,352 | |
| Saved or refused, worst, ms | 69,566 | 2,561 (missed) | 3,552 (missed) | 2,066 (missed) | 2,000 |
| From saved to seen, worst, ms | 16,189 | 602 | 639 | 1,051 | 2,000 |
| All saved and seen after the last key, ms | 53,240 | 486 | 1,315 | 451 | 5,000 |
| Moves for 100 laptops | 11 | 9 | 0 | 90 (missed) | 10 |
| Holds and kills that failed | 20 of 20 | 0 | 0 | 0 | 0 |
| A hold or a kill, worst, ms | | 2,862 | 4,819 | 2,188 | |
| Failed probes of `/ready` | 0 | 0 | 0 | 0 | 0 |

One more run went on to eight times the load. It saved all 18,100 keys a second, at a p99 of 3.2 s.

## What is still wrong

- **At the knee, laptops move.** With 500 laptops the core is full, but a node is seldom busy by its
  own measure, and answers are often later than a laptop's timeout. There were 14 to 21 moves for
  100 laptops in the first step, and 39 to 90 in the last, where the p99 was also three times the
  first's. So 500 is a little more than these VMs hold, and we do not know why the return is worse.
- **The slowest keys miss 2 s.** A key may wait a whole gap on its laptop and then the node's queue,
  and only the first key that is held in each gap is reported as refused.
- **A node knows only its own delay.** One slow machine keeps its laptops, at up to 1.5 s a save,
  although others are idle. A guest of busy homes is slowed only by the window.
- Two of the drafts each failed one probe of `/ready`. We did not record why, and the benchmark now
  does. The final code failed none of 2,460.
- None of this was measured on separate machines, or on more than three nodes.
