# Shedding a standing queue, by story

A node now slows laptops only for a queue that has stood for half a second, and gives each story a gap in proportion to its laptops.
A bound on each turn's messages, meant to let holds and kills pass, made a full node collapse, and was taken out.

## The problem

[The first shedder](saturation.md) integrated the delay, and could grow by 8 ms in each ms. The queue behind a pause of 155 ms opened a gap that gave a p99 of 1.1 s,
and it closed by only 0.5 ms in each. The one gap was every story's, so beside an overwhelmed story the others had a p99 of 1.4 s.

At the onset of an overload, turns took 400 to 670 ms, and a hold needs dozens of turns. We read the cause from `FairQueue`. It gave laptops' messages as much time as the rest of the
last turn had taken, up to 100 ms. But an offer causes about five times its own work in later turns, so each turn was longer than the last until that limit.

## The options

| Option | Result |
| --- | --- |
| The same controller, waiting 500 ms before it starts | It covers the pause, and not the other stories |
| The gap only for stories of 200 laptops or more, while there is one | An earlier trial: the others' p99 was 781 ms and then 437, against 1,400 and then 254. It needs a threshold, and has no answer if that story is not the cause. |
| **A gap for each laptop in the story**, which doubles or halves each 250 ms | One rule. A story of 500 reaches 1,500 ms before one of five reaches 20. |
| A queue for each story in `FairQueue` | Not built. It would also protect the other stories in the second before the gap acts, but a user could then get a place for each story. |

A node also calls itself busy, which holds no key back, for 3 s after a queue has stood for 100 ms or [its thread was nearly full](the-beat.md#a-full-thread).

## What failed on a saturated core

Each row is one run of `bench saturation --holds 500 --times 1,4 --seconds 15 --warm-up 15 --nodes 3 --node-cores 0,0,0 --laptops light`, at four times the load of 8,959 keys a second.
The nodes were cold and had no AOT cache, and **the machine was busy with other tests**, so all runs are void and only large differences count. Changes add up down the table.

| Nodes | Keys saved a second | Saved p99, s | Moves for 100 laptops | Holds and kills that failed | Failed probes |
| --- | --: | --: | --: | --: | --: |
| The first version, with at most 128 messages a turn | 4,776 | 119 | 72 | 8 | 36 |
| [Priorities put right](background-threads.md), and [a full thread is busy](the-beat.md#a-full-thread) | 6,104 | 58 | 61 | 8 | 31 |
| Long turns count as waiting; every laptop hears of an overload | 3,539 | 83 | 83 | 4 | 28 |
| (That, with the old shedder in place of the new) | 7,907 | 70 | 79 | 7 | 35 |
| **No bound on a turn's messages**, and laptops are told at once | 8,900 | 4.8 | 5.2 | 13 | 22 |
| **The gap grows by the real time of a long turn** (kept) | 9,163 | 2.5 | 0.35 | 0 | 0 |
| Release 0.3.0, beside that run | 8,973 | 1.6 | 0 | 0 | 0 |

We think that the bound made a ping wait five turns or more, behind 670 users, so that laptops left and their handshakes filled the node. We blamed the priorities and then the shedder first,
and neither was the main cause. A shorter turn needs pings to pass the queue.

[A later entry](right-of-way.md) follows this up. **At four times the load this is still somewhat worse than 0.3.0.** The worst hold or kill took 5.1 s against 2.7, and the worst key was saved or told after 4.9 s against 2.8, so the 2 s are missed.
At the usual load they were 2.0 s against 5.0, and 4.1 against 3.6. `bench overload` was not run.

## The benchmark

`bench saturation` asks that each key is saved or answered within 2 s. It counted only refusals, though laptops tell their users of an overload by a notice of delay.
It now counts that notice too, and light laptops give it as real ones do, but only when a key or an answer comes. Notices are not added to the count of refusals.
