# A fixed beat

A loaded node spaces its turns, commits and batches by a beat that follows the keys that pass through it, and that spare CPU never shortens. This replaces
`BatchDelay`, the controller that [shortened batches while the core had time to spare](busy-batching.md), and its reading of the scheduler's statistics.

## The problem

At several desks, added nodes bought no headroom. The controller aimed at a core thread that was 75% busy, so whatever was saved went on smaller
batches, more packets and more fsyncs. It saw neither the I/O threads nor the collector, which then had no processor left. In an earlier prototype on a busy
machine, two desks took 5.1 cores on three nodes and about 6.5 on six. Commits had no spacing at all: the end of one fsync began the next.

## The options

| Option | For | Against |
| --- | --- | --- |
| The controller, with a lower aim | A small change | It still spends all that is saved, so no saving shows in CPU |
| One beat above 400 offers a second: turns and commits 2 ms apart, batches 35 ms | In the prototype, the usual second's saved/seen p99 fell from 204/276 and 119/266 ms to 28/93 and 42/107 | One desk's target is a seen p99 of 35 ms, and `capacity` has one of 20 |
| A token bucket of 1,000 turns a second | No measure of load is needed | A commit took about 0.5 ms of CPU here, so a full one-core node wants far fewer than a half-full one |
| **1 ms for each 1,000 keys a second, from 4 to 24**, with eight turns and four commits in it | Each load gets a beat that is small beside its own target | Two constants that were reasoned, and not searched for |

The bucket was not built. The beat counts the edits that a node saves, and not only its laptops' offers, since on 30 nodes most of a node's work comes from others.
It counts at most ten edits for each offer, so that a backlog or a repair starts none.

A task that the end of an fsync scheduled used to cancel the rest between turns. Now only work that a turn itself left over does.

## A full thread

We first ignored the CPU altogether. On three cold nodes that shared one core, `bench saturation` then collapsed at four times its load, and 72% of the laptops moved.
[Two mistakes of priority](background-threads.md) were in that run too. But it is the failure that [the first shedder](saturation.md) met: at the knee the core is full and no queue stands, so no node says that it is busy.
So a loaded node whose turns take over 60% of the time calls itself busy, as before. Over 90% its beat is 40 ms, until they take under 60%. The loop's own timing of turns tells it, on any system.

## What it costs

A key waits for about five turns and one commit. At five desks on nine nodes the beat is about 10 ms, so that is about 5 ms by reckoning.
Pledges keep to the beat too. Letting them skip it would end the spacing just when a rack is out and the survivors have half as much load again.

## Sweeps

Each second a node walked all its users, all their holdings and all its stories (four times) in one piece, and each tenth of a second a tenth of its
connections. All now go through `Slices`, 32 at a time, as the stories' own sweep did. In the prototype that took a tick's p99 from 18 ms to 6.
Each walk still copies its list in one piece, and `largest_story_*` walks all stories at each scrape.
