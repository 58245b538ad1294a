# One budget for the whole heap

One budget counts a node's base, stories, loans, users' buffers and what is in transit, and large work
starts only while their sum leaves a quarter of the heap. The JVM checks the count: after a forced
collection, a real node's live heap must be at most what it has counted.

## The problem

[The first budget](memory.md) counted stories and loans, and trusted the last quarter to hold the rest.
The caps on that rest added up to more than the heap. Four expected failures showed memory being lent
twice or counted twice, and forty readers had once [ended a node](../bugs/quotas/forty-readers-ended-a-small-node.md) with 96 MB.
In the worst heap dump of that scene, six dropped stories held 27 MB that counted as nothing.

## What each change does alone

| Change | Before | After |
| --- | --- | --- |
| A closed subscription lets go of its story | A timer kept a dropped story for up to 2 s | It is collected within 200 ms. The simulator's fingerprint is the same. |
| Unfinished pastes are counted, and stop at three quarters | A peer's paste came in whole beside a loan of all but 1 MB | Under 2 MB comes in. The other two homes save it, and this one fetches it when the loan is back. |
| A history is counted once, until its last reader leaves | Twice while in memory, and not at all once evicted | A story of 125 MB can be read beside a slow reader of 170 MB. |
| The seven quotas that take memory draw on one | 320 MB of a heap of 512, and connections and subscriptions beyond that | 160 MB in all, and less as the heap fills |
| A story that can never fit evicts nobody | It took its turn at pushing others out | It waits, and `status` names it. |

Counting a history once replaced three special cases: `WaitingReads`, the snapshot that waiting readers
shared, and a second loan that was waived when it did not fit. An idle story now stays in memory while it is
read, since dropping it would free little, and so later readers share it. A PUT and the indexer still
borrow for the history that they read, which counts it twice and is safe.

## Options

| Option | Verdict |
| --- | --- |
| Shrink the caps until they add up | Each pool would be refused while the others were empty. Not built. |
| Everything waits for the total | It deadlocks: offers fill the budget while their story waits to load, or three homes each hold a huge unsaved edit and refuse the others'. So a story and a peer's paste wait for the total only while memory is lent. |
| Let each quota see only what is free | One user who took half of each of seven quotas in turn would leave almost nothing. So the rule for sharing also holds for each user's sum. |
| Follow readers with weak references | The count would depend on the collector, and the simulator could not replay it. Not built. |
| Take the base off the three quarters | It would shrink the largest story at the default heap. It comes out of the last quarter, which sets the minimum heap: 13/16, the base and 1/16 for garbage make 384 MB. |

## What the oracle found

`LiveHeapTest` asks `jcmd` for a histogram, which forces a full collection. Its first run, with a base of
32 MB, proved three of our figures wrong. One run each, on three nodes with the default heap:

| Scene | Live, MB | Counted, MB |
| --- | --: | --: |
| Idle | 22.2 | 32.0 |
| Idle, with TLS | 30.3 | 32.0 |
| 2,000 connections | 27.8 | 43.7 |
| With 20,000 subscriptions | 52.9 | 82.8 |
| 6,400 idle empty stories | 75.3 | 75.5 |
| With five versions of 80,000 authors | **106.8** | 104.5 |
| Twelve stories of distinct words, after the next two corrections | **98.5** | 96.1 |

An empty story takes about 7 KB, and counted as 6: it is now 8. An author in an open's version takes
about 92 bytes, and counted as about 84: it is now 116. And we had guessed the base from a node without
TLS and with an empty index: it is now 48 MB. We had meant to state 256 MB as the minimum, and that
base does not allow it.

The oracle catches the planted bug `pastes-go-uncounted`. It cannot see an error of less than what the
base has to spare, which is up to 25 MB.

## Two runs by hand

Three nodes had the minimum heap, and four stories of 57 MB each. Two readers stalled in the text of two
of them, and laptops then opened the other two, which evicted the first. A key in a new story was still saved.

| Moment | Live, MB | Counted, MB |
| --- | --: | --: |
| Two slow readers | 140 | 163 |
| One of their stories evicted | 197 | 221 |
| Both evicted | 255 | 278 |
| Everybody has left | 23 | 48 |
| The highest of six looks, while twelve clients read all four headlines | 150 | 185 |

Only two of those stories fit at once, so the twelve got 49 answers and 95 times 503. We did not run that on a18607f3.

The forty readers, with heaps of 96 MB on four cores of a busy machine, took 59 s and 47 s in two rounds, and
no node ended. One round at a18607f3 took 110 s. That shows no slowing, and it does not prove the cure, since
the crash was seen only once.

## What is left

- The base is a measured constant, from three nodes. The list of revocations and archived stories grows
  inside it, and so do the feed's caches.
- Queues to peers and to the disk are counted ten times a second, and never refused for the total.
  They make other work wait, and have their own caps.
- Another home's edits must be taken, so with no loan to wait for they can take the total past three quarters.
- If an author's arrays grow while a slow reader has a snapshot, the old arrays stay alive uncounted until that read ends.
