# Saturation: fewer, larger offers

An overloaded node turns its own queueing delay into a gap that laptops leave between offers, and
their keys merge meanwhile. At four times its capacity a cluster now saves keys as fast as they are
typed, where it saved a quarter of them, and each key is saved or refused within 1.5 s.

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
of the three. The runs are in [trials/results/saturation](../../trials/results/saturation).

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

## The second round

Those runs missed two targets, for these reasons:

| Miss | Cause | Change |
| --- | --- | --- |
| Laptops moved | At the knee the core is full but no queue stands, so no node said `Busy` | [Demand for CPU](busy-batching.md) makes a node busy too |
| Keys were slow | The gap merged offers, but each still had its own deliveries, and heartbeats went on | Deliveries are batched for half the gap, at most 500 ms, and heartbeats are one gap further apart |
| Slow keys were not refused | Only the first key that was held in each gap was reported | Any key that a busy node keeps for 500 ms is reported, once a second |

The table has the worst of three runs, made side by side on a shared machine at a load of about 45.
It is not the machine of the table above.

| | 1 time | 2 times | 4 times | Back at 1 | Target |
| --- | --: | --: | --: | --: | --: |
| Keys saved a second | 2,256 | 4,474 | 8,998 | 2,247 | 90% of the best |
| Saved p99, ms | 925 | 998 | 1,622 | 859 | |
| Longest wait to be saved, ms | 1,863 | 3,173 | 4,411 | 2,256 | |
| Saved or refused, worst, ms | 1,315 | 1,399 | 1,497 | 1,460 | 2,000 |
| From saved to seen, worst, ms | 943 | 600 | 1,455 | 499 | 2,000 |
| Moves for 100 laptops | 11 (missed) | 8 | 8 | 10 | 10 |

**The 2 s are met by refusing, and not by saving**: the slowest key is no quicker than it was. Six
earlier runs are in `trials/results/saturation` as `batching-*`. They lacked parts of the last change,
and five of them missed the 2 s. Three had a step with 12 to 16 moves.

## What is still wrong

- **Moves are at their limit.** Nearly all come in the first two seconds of a step, when every laptop
  starts to type at once and no node has said `Busy` yet. Some may be late [redirects](steering.md).
- **500 laptops are more than this core holds** at a p99 of 100 ms, so every step is an overload.
- **A node knows only its own delay.** One slow machine keeps its laptops, at up to 1.5 s a save,
  although others are idle. A guest of busy homes is slowed only by the window.
- Two of the first drafts each failed one probe of `/ready`. We did not record why. No later run did.
- None of this was measured on separate machines, or on more than three nodes.
