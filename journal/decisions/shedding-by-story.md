# Shedding a standing queue, by story

A node now slows laptops only for a queue that has stood for half a second, and gives each story a gap in proportion to its laptops. A turn takes at most
128 of their messages, so an overload queues at the node's door, and holds, kills and votes pass it.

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

An earlier trial of a shorter slice of time showed no gain. We bound the count, since an offer's own handling is cheap, and says little about what follows.
A starved node, whose other work takes 50 ms a turn, still takes 2,500 messages a second.

A node also calls itself busy, which holds no key back, for 3 s after a queue has stood for 100 ms or [its thread was nearly full](the-beat.md#a-full-thread).

## The benchmark

`bench saturation` asks that each key is saved or answered within 2 s. It counted only refusals, though laptops tell their users of an overload by a notice of delay.
It now counts that notice too, and light laptops give it as real ones do, but only when a key or an answer comes. Notices are not added to the count of refusals.
