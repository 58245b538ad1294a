# Failover: compare two nodes, and do not guess

A laptop keeps a standby connection in another rack, is told there only how many steps are saved,
and moves when that node has been ahead for 40 ms. In a paused or cut-off rack, the worst wait to
see a key in any story fell from 1.2 s above calm to 0.15 s, for 0 to 16% more CPU.

**[Standing in](standing-in.md) has replaced this design.** [What a failure costs](failover-costs.md) and [the balancer](balancer.md) have the later work, and the
causes of the misses below.

## The problem

A typist notices a failed node, because an acknowledgement does not come. A reader cannot tell a
paused node from a quiet story, and waited for three heartbeats: 1.4 to 1.6 s. The target is 100 ms
above calm in the hot story, and 250 ms in any.

## The options

- **Ask sooner** (3b406a8). When a busy stream stops for four times its usual gap, the laptop pings,
  and dials another node if no answer comes in 25 ms. It costs nothing in calm. But a quiet story
  has no stream to miss, and every move pays for a handshake.
- **Compare** (30f3e70, which removed the other). The standby node sends `Progress` after a
  change, at most every 40 ms. An overdue edit is offered there too, within a budget. That only puts
  the standby ahead, so typists and readers move by one rule.

Three variants of comparing were only reasoned about:

- *Ask the standby when the stream stops.* It is free in calm, but no better for a quiet story.
- *Stream the edits on both connections.* It doubles the cost of every reader.
- *Take acknowledgements from the standby.* It saves one round trip, but R8 would have to hold
  across two subscriptions. As built, the standby acknowledges nothing.

## The figures

`bench failover --scale 0.3` with TLS: 1,260 laptops on three VMs, and nine nodes on VMs of two
cores. That is not the full size. Each pair of rows ran in turn on the same VMs. **Only the pause
was repeated**, so the other rows are one run each. Waits are the worst of any key, in ms above
calm, while a whole rack is down. The runs are in
[trials/results/failover](../../trials/results/failover).

| Fault | Design | Hot saved | Hot seen | Any saved | Any seen | Nodes' cores |
| --- | --- | --: | --: | --: | --: | --: |
| Pause | Ask sooner | 165 | 237 | 261 | 1,146 | 3.93 |
| Pause | Compare, first | 55 | 93 | 102 | 140 | 4.06 |
| Pause | Ask sooner | 95 | 220 | 214 | 1,191 | 3.86 |
| Pause | Compare, first | 47 | 88 | 103 | 148 | 3.87 |
| Pause | Compare, second | 0 | 45 | 61 | 55 | 4.31 |
| Pause | Compare, second | 0 | 24 | 286 | 119 | 3.93 |
| Pause | Compare, final | 0 | 0 | 58 | 43 | 3.92 |
| Kill | Ask sooner | 411 | 461 | 398 | 454 | 4.40 |
| Kill | Compare, first | 190 | 430 | 251 | 430 | 4.58 |
| Kill | Compare, second | 196 | 354 | 305 | 354 | 4.63 |
| Cut | Ask sooner | 127 | 196 | 257 | 1,212 | 4.36 |
| Cut | Compare, first | 62 | 129 | 112 | 129 | 4.45 |
| Power loss | Ask sooner | 238 | 238 | 456 | 1,253 | 4.38 |
| Power loss | Compare, first | 48 | 121 | 116 | 106 | 4.56 |
| 10% packet loss | Ask sooner | 164 | 278 | 184 | 651 | 3.54 |
| 10% packet loss | Compare, first | 164 | 253 | 271 | 253 | 3.90 |
| Slow disks | Ask sooner | 4 | 35 | 0 | 24 | 3.28 |
| Slow disks | Compare, first | 59 | 91 | 91 | 92 | 3.79 |

*First* is a draft on efbf1d5, which is what asking sooner ran. *Second* adds `Busy`, and *final*
[passive homes](passive-homes.md). Those two have no partner on the same commit. Their calm was
noisy, with worst waits of 147 to 202 ms before the rack's pause, which flatters those rows.

When only the busiest node failed, comparing kept every story within 160 ms of calm. Asking sooner
left readers 1.0 to 1.1 s behind after a pause or a cut.

**Missed.** The hot story's 100 ms is missed for a rack's cut, power loss, lossy link and kill, and
in some runs for one node's failure. The 250 ms is missed for the lossy link, the kill, and one
pause's saves. One pair of runs in nine was over the 15% allowed for CPU; the median is 4%.
A kill is the worst, although it is noticed at
once. We did not find where that time goes; two-core survivors taking 500 opens is our guess.

**The merged code** (1d910147) ran twice more, and was worse than the drafts in several faults: see
[docs/performance.md](../../docs/performance.md). A rack's kill cost the hot story 474 and 554 ms, and
its power loss 101 and 1,481.

### Behind the balancer: missed, and worse than before

The same load went through one HAProxy with TLS on both sides, on a VM of 4 cores. Times are the
worst wait to be seen in any story, in ms. The runs are in
[trials/results/balancer](../../trials/results/balancer).

| Design | Calm, before the rack's pause | Above calm, in the pause |
| --- | --: | --: |
| Ask sooner | 120 | 4,263 |
| Ask sooner | 154 | 17,622 |
| Compare | 5,657 | 0 |
| Compare | 8,462 | 0 |
| Compare, not racing dials while a node is only slow | 1,468 | 3,422 |

Both miss the target of 1 s, and **with a standby the waits are seconds long with no fault**; the
zeros say only that the pause was no worse. Two more runs gave no figures, since the benchmark fell
behind its timetable. In the one run in which we looked, the balancer's machine was over 90% busy,
and its health checks timed out. So a standby's connections and counts probably fill a balancer that
asking sooner nearly filled. We guessed a storm of dials, but neither the last row's change nor
dialling the standby four times later helped, and we kept neither. A larger balancer is not tried.

### `train`

One line that leads to three nodes in turn, three runs each. Asking sooner ran with the line led to
one node, which makes no difference to a single connection.

| Design | Bytes a key (target 40) | Moves, for 2 drops |
| --- | --- | --- |
| Ask sooner | 33.1, 33.1, 32.0 | 2, 2, 2 |
| Compare | 38.8, 38.3, 37.1 | 4, 2, 2 |

One run moved twice without need, which misses the target.

### `saturation`

Three nodes share one core, and hold about 500 laptops. Steps last 12 s.

| Design | Nodes say `Busy` | Cores at 1×, unpinned | Keys saved a second at 2× | At 4× | Moves for 100 laptops at 2× | At 4× |
| --- | --- | --: | --: | --: | --: | --: |
| Ask sooner | No | 2.62 | 539 | 512 | 268 | 251 |
| Ask sooner | No | 2.59 | 802 | 505 | 228 | 270 |
| Compare, first | No | 2.98 | 107 | 31 | 159 | 115 |
| Compare, first | No | 3.09 | 183 | 29 | 144 | 120 |
| Ask sooner | Yes | 2.35 | 4,510 | 9,660 | 17 | 4 |
| Ask sooner | Yes | 2.55 | 4,669 | 9,782 | 22 | 14 |
| Compare, second | Yes | 2.63 | 4,603 | 8,656 | 10 | 18 |
| Compare, second | Yes | 2.85 | 4,660 | 8,278 | 26 | 14 |

Laptops offer 4,546 keys a second at 2×, and 8,944 at 4×. **Comparing does not prevent a collapse**:
without [`Busy`](saturation.md) both designs collapse, and comparing saves even less. With it
neither does. Comparing then saves 10 to 15% less at 4×, and both miss the target of one move in ten
laptops. On this load of small stories it costs 12 to 19% more CPU, which also counts against
`capacity`. One more run of comparing is left out, since an earlier run's laptops were still
dialling its nodes.

## What it costs

- Twice the connections, and a home with standbys keeps the story in memory.
- Up to five times as many laptops move without need on noisy machines, in some runs. Such a move
  costs an `Open` and no handshake, since the connection that was left becomes the standby.
- **The code is not simpler, as we had hoped.** The lull, the ping's own timeout and the rule for a
  late acknowledgement went. But with nothing to compare, a laptop still needs to know that a node
  is dead or stuck, and choosing a standby is new. `Failover` grew from 415 lines to 607. It has
  since been split into four classes. Only the idle laptops' jitter could be deleted: `Deadlines` says
  why the others remain.
- The first half second to 1.5 s of a connection has no standby. A reader then waits for it.

## What went wrong

- Behind a proxy for a single node, the laptop kept dialling for a standby in another rack, and
  `train` took 43 bytes a key. It now all but stops after reaching the same node twice.
- A laptop that could reach only its own node, and was no longer heard by it, never dialled it
  again. A browser test found that.
- Our first runs of a cut and a lossy link showed no delay at all, because the VMs lacked the tool
  that drops packets. `trials/outages` now refuses to run without it. As calm runs, they give the
  CPU cost: 3.61 cores against 3.37, and 3.68 against 3.53.
