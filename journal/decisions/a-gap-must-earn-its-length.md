# A gap must earn its length

A node whose edits are mostly typed on other nodes, while most nodes have room, keeps its laptops' gap within four times the wait in its queue.
An overloaded cluster, and a node that its own typists overwhelm, can still open the whole 1.5 s.

## The problem

On 30 machines under ten desks, a node whose host withheld half its time went to the longest gap within seconds, and stayed there. These are its samples, three seconds apart.

| Withheld, % | Gap, ms | Its laptops' offers a second | All its edits a second | Mean wait for the core, ms | Mean save, ms |
| --: | --: | --: | --: | --: | --: |
| 49 | 40 | 982 | 15,874 | 33 | 134 |
| 54 | 1,500 | 668 | 14,584 | 69 | 136 |
| 49 | 1,500 | 295 | 14,740 | 33 | 193 |
| 47 | 1,500 | 346 | 13,565 | 9 | 79 |
| 41 | 1,500 | 863 | 14,165 | 18 | 96 |

The gap took away two thirds of the offers and none of the work. Keys waited 1.5 s on their laptops to spare a queue of 30 ms.

## The options

| Option | Verdict |
| --- | --- |
| Always at most four times the wait | On a node held to half, the mean gaps of three turns were 1, 170 and 80 ms, against 205, 26 and 480, with the same saves. But [on a saturated cluster](../unfinished/leaving-a-slow-node.md) it had tripled the worst hold or kill. |
| That, unless the thread is over 92% busy | 80, 1,480 and 6 ms. A node at half power is that busy at any gap, so the bound lifts just when it is needed. |
| Shorten the gap as a trial, and see whether the wait grows | Reasoned only. A saturated cluster works at the longest gap with a steady wait, so each trial would hold up its kills. |
| That bound, unless half the other nodes lack room | Three homes that one story overwhelms would be bounded too, though their own typists are the cause. |
| **That, and only while under a quarter of the node's edits are its own laptops'** | Chosen. Three homes that share a story each have a third. |

The first two rows are from one run in which all nodes changed rule every 12 s. Its held node's waits varied threefold from turn to turn, so it shows the direction and no more.

## What it does not mend

A node whose turns take 300 ms gets 1.2 s by this rule too. Its laptops must [leave](../runs/separate-machines-in-0.5.0.md), and the gap matters only until they have, or if they are behind a balancer.

## Wrong guesses

We took a long gap for a sign of a long queue. The queue's p99 was 9 ms on that node. The waits that opened the gap were whole turns in which the host had taken the processor away.
