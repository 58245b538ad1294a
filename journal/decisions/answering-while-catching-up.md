# Answering while a node catches up

These changes were at first [left out of 0.3.0](left-out-of-0.3.0.md), and then [brought back with others](#brought-back).

A restarted node keeps new connections off its core's loop, asks the core once for a read of its own copy, and holds back its optimising compiler.
**That does not keep the five seconds on full processors**, and the machine was too noisy to show what each change gains.

## The problem

[Seed 4101 of the independent check](../runs/promise-checks.md#seed-4101-at-fbd07aaa) found copies late by up to 11.6 s, and saves after a power cut by up to 14.1 s.
[Thirty separate machines](../runs/separate-machines.md) took 18.7 s.
We expected stories that were slow to be copied. The records say otherwise. Of 576 late stories in two of its parts, **452 were never seen to differ**.
The first look at them was asked within about two seconds, and took 4 to 8 s to be answered. The check reads some 150 stories from each home over four connections,
and a restarted node answered about 25 such reads a second.

We then sampled every thread of six nodes on six cores, during the five seconds after a blackout. These are seconds of CPU for all six, in a typical round:

| The optimising compiler | The core | The first compiler | HTTP handlers | I/O loops |
| --: | --: | --: | --: | --: |
| 7.1 | 6.5 | 5.6 | 4.0 | 1.2 |

Each core thread was ready to run all the time, and ran for under a quarter of it. Its profile is flat: the largest needless item, searches that polled it before the index was open, had 5%.
So its turns are long. A read of a story on the disk waited for six of them: to be read from the socket, to look in memory, to start the disk's read, to end it, to be dated, and to be written.

**The roofline.** A node's core needs 1.0 to 1.3 s of CPU to catch up in that scene. With a processor of its own it would be done in a quarter of the five seconds.

## What changed

| Change | What it does alone |
| --- | --- |
| One question to the core for a local read | Two turns fewer for a story on the disk, and one for a story in memory |
| New connections go to other I/O loops until the node has caught up | Two turns fewer for any request. Not on a node with one processor, or an empty disk. |
| The optimising compiler has the lowest priority until then | Its CPU in those five seconds fell from 7.1 s to 1.8. The core's did not rise: other work took it. |
| A search does not poll the core before the index is open | 5% of the core's time, by the profile |

The compiler is held back only where the process may raise a priority again. Laptops that connect meanwhile stay on their I/O loop, as all but the first 128 do anyway.

## What was tried

These are rounds of `blackout-one-empty`, with 40 laptops and everything on six cores that were full even in calm. The options took turns within one run, so each has two rounds.

| | All saved and read, s | Copies matched, s |
| --- | --- | --- |
| As it was | 6.1, 8.5 | 4.8, 5.6 |
| No compiling from the cache's profiles (`-XX:-AOTReplayTraining`) | 5.3, 8.3 | 5.6, 3.8 |
| **The optimising compiler at `nice` 19 for 14 s** | 6.2, 6.6 | 3.1, 2.3 |
| No optimising compiler, as a bound | 5.2, 7.2 | 2.5, 1.2 |

In a second run the machine was much busier, and the same code took 14.3 s and over 15.
The core, disk and I/O threads at `nice` -10 took 18.4 and 12.3 s: the core got twice the CPU, and spent it on uncompiled code, [as before](restarting.md#what-lost).
With the first compiler at -5 and the optimising one at 5 as well, it took 11.4 and 6.8 s. That needs a privilege, and two rounds prove little, so it was not built.

With all four changes, at a load average of 108, three blackouts took 7.5 s, 6.6 s and over 15 s. Of 35 late stories, 9 were never seen to differ, against 23 of 43 in a run before them with 100 laptops.
On the final code, with seed 5102 and a load average of 80, a blackout with an empty disk took 5.6 s, and a reboot beside a dead home 3.6 s. Copies matched after 4.8 to 7.1 s.

That run also had `blackout-one-dead` straight after a node's replacement, and half the shards waited until the dead home was back. The replacing node still held every shard, so its witnesses
were its fellow homes, and the dead one was among them. Promise 14 states that limit. The judge also reported promise 6, wrongly: all three homes had the same text, and the waiting keys were saved before its own read, 3 to 5 s later.

## What is left

After a blackout, new keys are saved 2 to 7 s later than stories can be read. The probing laptop has 16 stories open. If any one waits 3 s, or a home that is still copying it says "elsewhere",
the laptop hangs up, and opens all 16 again on another cold node. We think that this is the wait, and have not confirmed it.
A copying home could keep such an offer until the story is in sync. And a laptop that has just moved could wait longer before it moves again.

## Brought back

The five seconds need these changes, so 0.3.0 has them after all. [A trace](../runs/restarts-in-0.3.0.md) confirmed the laptop's move, but found two larger waits:
[small shards were fetched a few at a time](../bugs/five-seconds/small-shards-were-refilled-a-few-at-a-time.md), and [a laptop got one message into each turn](../bugs/five-seconds/a-returning-laptop-got-one-message-a-turn.md).
Three more changes came from profiles, and none was timed alone.

| Change | Why | Cost |
| --- | --- | --- |
| A node that missed something holds its compiler back for 10 s after it has caught up | In a rolling reboot the optimising compilers took up to 2.3 of eight cores while the last rack started. | On full processors a restarted node reaches its full speed later. |
| After a blackout, the search index starts 3 s after the node has caught up, even if somebody asks | Search took 1.2 to 1.6 cores while the empty node was still being filled. | Lists and searches then say `partial` for up to 3 s longer. |
| The build's rehearsal has PUTs, sign-offs and polls | A restarted node loaded about 1,000 classes and lambdas from outside its cache, for the requests that were being retried. | A slightly longer build |
