# Desks, and lists that stay shared

Desks, assignees, languages and subjects are ordinary fields, which the index keeps as exact labels. All users still share the answer to a list, and only
those who may read a restricted match ask a question of their own.

## The problem

With 1,000 ready stories, a18607f3's one queue said "99+" and stopped at the newest 200, so the copy that had waited longest was out of sight.

## Restricted matches

| Option | Why not |
| --- | --- |
| Every user asks their own question | 1,200 pages would be 1,200 scatter-gathers a second. |
| Homes return all restricted matches, and the gatherer filters | The answer has no bound. |
| **Homes say who may read a match on this page** | Chosen. Most users are not among them, and get the shared bytes. |

The two answers are of different moments, and [did not add up while a list changed](../bugs/search/a-members-list-lacked-a-story.md). Only the last option here was built.

| Option | Why not |
| --- | --- |
| Say `partial` to all while a list changes | Outsiders would learn when, and by searching, which words the story has. |
| A member always asks one question about all stories | With over 200 restricted matches everybody counts as a member, so no search would be shared. |
| **Each answer has a digest of the lists that it went by** | Chosen. Only a member whose answers differ asks that one question. |

## Paging

Each home dates a change by its own clock, so two homes order stories that were written milliseconds apart differently. A cursor of only a time and an id
could then miss a story when the next page came from another home. The cursor therefore has two bits for each shard, which say who answered.

## A hand-in on the desk's list within 2 s

`bench desks` first ran with three nodes and all 1,200 editors on four cores of a machine whose load
average was over 110. The median was 9.9 s, the worst 35 s, and 46% of the answers were 503 or partial. Nobody missed a story or saw another desk's.

A node answers all lists on one thread, so what counts is how many different questions it gets. These figures are worked out for three nodes.

| Option | Scatter-gathers a second | Measured |
| --- | --: | --- |
| Each page polls its desk's list each second (`--unshared`) | Over 400 | No |
| All share one poll with a digest for each desk. A page fetches its list when that changes, and every 10 s. | About 130 | The run above |
| **The same, with a desk's pages polling at the same moments of the clock** | About 40 | No |

The 10 s refresh looked harmless, but it was most of the work: 17 editors who ask at random moments hardly ever share an answer that lives 300 ms.
A laptop with a wrong clock only loses the sharing.

## IPTC's own file did not load

It repeats a key, which our strict JSON reader refused. The hand-written sample in the test did not. `SignOffTest` now loads the real file.

## Waiting instead of polling

A page now waits at its node with `GET /api/ready`, which replaces the polls described above. They could not meet 2 s even on an idle machine: the indexer rested for up to 1 s,
the page for 1 s, and each of two answers could be 0.6 s old. Now a change of state wakes the indexer, and all who wait share one count each half second.
No answer from before a hand-in is shared with somebody who may know of it. So the floor is a median of 250 ms, plus two lists.

Each row is one run of 20 s, with three nodes and all 1,200 editors on three cores.

| Design | TLS | Warm-up, s | Median, ms | p99, ms | Worst, ms | 503 or partial, % | Nodes' cores |
| --- | --- | --: | --: | --: | --: | --: | --: |
| Polling, on a busier machine | Yes | 25 | 19,923 | 46,039 | 46,858 | 61 | 2.5 |
| Waiting | Yes | 25 | 11,919 | 41,878 | 42,336 | 62 | 2.4 |
| Waiting, with no waking on a partial count | No | 60 | 387 | 979 | 8,155 | 0 | 1.4 |

**The target is missed in all three.** The first two filled the cores, with the generator taking about a third, and code that was not yet compiled. The third differs in three ways at once,
so it does not say which helped. Its worst case looks like a missed wake-up that the page's 10 s poll made good, but [it probably was not](#the-tail).
In a real browser, with six nodes and a rack down, one hand-in's row came 808 ms after the click.

These came with it, and none was measured alone: retries back off, a busy node asks a second home later, a home drops a question that has outlived its asker, and the members of a group
share their question about restricted stories.

**A wrong guess.** I had a partial count wake every waiter, to tell them of trouble. That makes 70 desks ask at once, of a node that takes 64 questions and is already busy.

## The tail

Every slow hand-in that I could produce came from an overload that keeps itself going, after 1,200 editors arrive within 10 s at new JVMs on full processors.
Once that has ended, the worst is under a second. The 8.2 s above did not recur. It fits an overload that ended just before the warm-up did, and left editors in their back-off of up to 10 s.

**The missed wake-up was a wrong guess.** I had each editor report a whole list that was shorter than the queue which had woken it. In about 770 hand-ins there was none.
Reading did show a window of 300 ms, in which a waiter hears of a hand-in before the node's count does, and is then given a shared list from before it. That is closed, with no test.
A queue and a list that come from two different homes can still disagree, until the page's next poll.

I saw three parts to the overload. Nobody had looked at a list, so the index lacked all 1,000 ready stories. The indexer needs several seconds of a core for those, and among ten busy threads it got a tenth of one.
And every slow search asked all three homes, on new TLS connections. A warm node needs about 0.3 cores for this load, so none of this is a limit of the hardware.

Each row is one run, with three nodes and the generator together, on a machine whose load average was 70 to 100. So small differences mean nothing.
"Holding" keeps a waiter at the node until the shared count is whole, in place of the page's growing back-off. All rows but the first wake nobody on a partial count.

| Design | Cores | TLS | `--searches` | Warm-up, s | Overload, s | Median, ms | Worst, ms | 503 or partial, % |
| --- | --: | --- | --- | --: | --: | --: | --: | --: |
| Waiting | 4 | Yes | No | 60 | | 353 | 843 | 0 |
| Waiting, with a hand-in every 130 ms | 3 | No | No | 40 | 21 | 349 | 799 | 0 |
| Waiting, with one every 260 ms, and bursts of other load | 3 | No | Yes | 45 | 73 | 481 | 19,841 | 10 |
| Holding | 4 | Yes | Yes | 30 | 67 | 8,987 | 37,028 | 58 |
| Holding, and four second tries at once | 4 | Yes | Yes | 30 | Did not end | | | |
| The same, and a question in a long queue reads no stories | 4 | Yes | Yes | 60 | 84 | 2,882 | 23,937 | 37 |
| Holding, and a hand-in counts as a look at the list | 4 | Yes | Yes | 30 | 54 | 2,431 | 24,789 | 32 |
| **The same, and four second tries at once** | 4 | Yes | Yes | 30 | 36 | 338 | 10,420 | 7 |
| The same again | 4 | Yes | Yes | 60 | 72 | 392 | 17,859 | 10 |

**With `--searches` the target is missed, and none of these changes has been shown to help.** I kept the last two on the strength of 54 s and 36 s, and the repeat then took 72 s.
Still untried: nodes with cores of their own, and serving a full queue newest first. A question may now begin just before its asker gives up.

Rationing gained nothing while the index was behind, so I removed it ("Ration second tries and a question's own reading"), and then took half of it back.
It can cost a partial answer, if four slow searches hold the permits while another's first home fails.
Indexing hand-ins one by one took 0.3 cores of each node while 1,000 came in 40 s, as it always has once somebody had looked. Typing alone does not start it.
