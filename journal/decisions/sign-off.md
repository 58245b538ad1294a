# Sign-off, and a feed that misses nothing

The wire feed is a row of internal stories of 128 entries each, so it is saved, repaired, moved and
backed up by the same code as any story. A sign-off is written whole to the feed first and to its
story second, so whoever reads the entry can finish the job if the writer dies.

**Partly replaced.** Sign-offs and their words have since moved out of the story, and long versions
are no longer kept: see [the wire apart from the drafts](wire-apart.md). The figures below are from
before that.

## The problem

A wire system must be able to resume without missing a kill, whatever has failed or moved, in a
cluster with no leader, no trusted clock and a million stories. [docs/wire.md](../../docs/integrate/wire.md) says
what it gets. One design was built; the others were dropped on paper, for the reasons given.

## Where the feed lives

| Option | Why, or why not |
| --- | --- |
| Ask for sign-offs since a time | A slow or skewed node saves one behind the cursor. |
| A sequence number on each disk | The cursor has a part for each of 256 shards, and each lost disk or move repeats a whole shard. It needs a new index, repair and backup. |
| A log in ZooKeeper | A kill would wait for an election, and for a system that we trust only with advice. |
| One feed story for each shard | A poll is 256 reads, and the cursor 256 versions. |
| One feed story | It and its cursor grow for ever. |
| **A row of feed stories of 128 entries** | A poll is one read. Saving, repair, moves and backup come free, and the core gains one class, `SignOffWriter`. |

The price is that all sign-offs depend on one shard at a time. With no leader, nobody can declare
one of these stories (a *volume*) full; `FeedLog` has the two rules that take the place of that.

## Two writes, and a node that dies between them

| Order | What a death leaves |
| --- | --- |
| Story, then feed | The editor's list says "killed", and the wire never hears. |
| A pointer in the feed, then the story | A reader cannot tell a dead writer from a slow one without a clock, so it must either wait for ever or skip. |
| **The whole record in the feed, then the story** | Whoever reads the entry finishes the job. |

A sign-off's record names its words by version, range and hash, and does not hold them: a story may
be ten times what an edit can carry, and every laptop gets a copy.

## A version with many authors

A version takes about 20 bytes for each tab that has ever typed in the story, so at first one of
over 3,000 authors did not fit in a request.

| Option | Why, or why not |
| --- | --- |
| Raise the limits | Each excerpt of a long-running story would add 200 KB to it, on every laptop, and to a page of the feed. |
| Name only the steps that nothing refers to | In a busy story that is nearly every author's last step, since a stamp names a burst as it begins. |
| **Keep it in an internal story, named by its hash** | Chosen, for any of over about 70 authors. It is written first, and backed up last. |

## Retries

The plan was an idempotency key, with equal keys merged when read. But two attempts in flight would
then carry two nodes' times, and a sign-off that somebody had already read would change when the
other arrived. So the request brings its own time, the record depends on nothing else, and its hash
is its id. There is no key.

The plan was also to write the edit as the editor. A laptop sends again any edit of its user that a
node lacks (R8), and a node refuses a sign-off from a laptop for good (R9), so one such edit could
have stopped all of that editor's typing. Nodes write as `(sign-off)`, and the record says who
approved.

## Embargoes

| Option | Why, or why not |
| --- | --- |
| Stop the cursor at the item | A kill waits behind it. |
| The cursor lists what it has passed | It outgrows a URL when many items are embargoed at once, as before an honours list. |
| The cursor remembers the oldest that it has passed | One obituary embargoed for ten years makes each release scan the feed from there. |
| A node files it again when it is due | That node may be dead, and nobody would know. |
| **An embargo schedule: a story for each hour, written first** | The cursor holds one place in it, and was 26 characters after 221 sign-offs through one node. |

## What it costs

Three nodes on one shared 32-core machine at a load average of 120 to 170, and before the change
below, so these are high. Single runs; median / worst, in ms. The long story has 1.8 million
characters, in 185,515 edits by eight laptops, and 10,000 are signed off.

| | 4,000 characters (100 times) | The long story (10 times) |
| --- | --- | --- |
| Sign off | 45 / 89 | 375 / 503 |
| Kill | 35 / 79 | 142 / 189 |
| Fetch as ninjs | 7 / 30 | 255 / 303 |
| A poll that finds nothing | 8 / 86 | |

## Keeping it off the keystrokes

The guess that work off the core thread is free was wrong. In the first build a script that signed
the long story off twice a second took the p99 of a save on that node from 13 to 21 ms up to 24
to 43. Each rebuild left some 17 MB in the old generation, and the collector stops every thread to
copy that. Even a kill, or a poll of the feed, decoded the whole story to find its sign-offs.

| Option | Why, or why not |
| --- | --- |
| One rebuild at a time, and keep excerpts by their hash | Built first. It bounds the heap, but each new sign-off costs what it did. |
| Keep the order on the core thread | Every keystroke would pay for it, on every node. |
| Keep the replica between reads, and read it at a version | Built second, and the figures below are its. A later read applied only the tail, but a second copy stayed in memory for two minutes. |
| **Walk the node's own history, frozen at one moment** | Chosen (13fe67f): `TextSnapshot`, which `/text` and the index use too. It keeps nothing. |

Sign-offs alone now come from the core's own list. The check that a version holds all that its edits
refer to went with the rebuild, since the hash seemed to guard it. That was [a bug](../bugs/earlier.md), and
the check is back.

`bench beside --nodes 3 --runs 2 --seconds 20 --warm-up 5`, on a quiet machine of 32 cores. One
laptop types 100 keys a second into the big story. Each cell has the worse of two runs, before and
then (in bold) after:

| On that node | Nothing else | A sign-off and a fetch each second | The desk open |
| --- | --- | --- | --- |
| Saved p99, ms | 5.5, **4.4** | 8.0, **6.2** | 6.6, **6.6** |
| Saved worst, ms | 12, **12** | 21, **24** | 11, **23** |
| The sign-off and fetch, or the listing, ms | | 496, **94** | 15, **15** |
| CPU, cores | 0.18, **0.17** | 0.79, **0.30** | 0.32, **0.35** |
| Resident, MB | 470, **367** | 509, **379** | 523, **381** |

**It is still not free**: about 2 ms at the p99, and a worst key of 24 ms, probably from the
rebuilds that are left: the first read, and the index's. On a machine at a load of 190 to 260, the
p99 went from 33 to 62 ms with signing off before, and from 24 to 31 and 21 to 26 after. There a
node reached 448 MB, and 510 with a flight recording: slow pauses make G1 grow the heap, whatever is
live.

Since a read is [a view of the node's own history](memory.md), the core no longer encodes the
story's tail for it, and the index builds no tree. Three runs of `bench beside` have the p99
within 0.7 ms of a node with nothing else to do, and the worst key beside the index at 5 to 8 ms,
against 27 to 40. The price is a walk of the whole story at each read: a sign-off and its fetch take
about a third longer.

## What the tests catch

`FeedTest` fails when a writer does not read its volume again after writing, and when a reader
finishes only the story's half of a dead writer's work. Both were planted to see that. It also found
that an item was listed one millisecond after its embargo, not at it.

## History

The page works a story's past out from its characters and tombstones, so it needs no node and works
offline. A revision is one user's consecutive bursts, in the order in which this laptop got them.
Ordering by time was dropped, since a wrong clock would show a word deleted before it was typed.
Restoring retypes only the characters that are gone; replacing the whole passage would have taken
the rest from their authors. It leaves what was typed just outside the passage, since that may be
ten pages.

In the long story (7,145 revisions) History opened in 481 to 735 ms and a step took 45 to 72 ms, in
Chromium. It costs nothing while it is closed.
