# The desk's list, and search

Each home indexes its own disk in Lucene, outside the core thread, and any node answers a query by
asking one home of each shard. Over a million stories that takes 38 to 89 ms at p99 on a quiet
machine, against a target of 200, and is no slower with a rack down.

## The problem

The home page lists a million stories by latest change and searches them, each in 200 ms and with a
rack down. About 2,000 of them are changing at any moment, one of two million characters. A node has
no text to index, thirty share a machine, and a keystroke must not notice.

## The design

- **Each home indexes its own disk**, in Lucene. The core knows nothing of it: `WatchedDisk` sees
  which digests were written.
- **The index has no log.** Each document carries its story's digest, and comparing those with the
  disk's fixes it after a crash, a wipe or a move. An index that cannot be read is erased. So it is
  committed only once a minute.
- **The list's order is fresh, and the indexed words lag.** A story's time of last change is updated
  in memory at each write, and overrides the index. Its words are indexed again after 1 s, or later
  for a big story. An answer [waits for what it must have](../bugs/search/search-lagged-and-said-whole.md),
  or [reads it from the disk](../bugs/search/stalled-indexer-made-answers-partial.md).
- **Indexing slows down when nobody searches.** A node that has not been asked for ten minutes waits
  until stories are quiet, and takes a fiftieth of a core at most.
- **Any node asks one home of each shard**, in its own rack first, and the next after 250 ms or a
  refusal. If a shard is left that no home covers, the answer says `partial`.
- **Pages poll**, the plain list each second and anything else each ten. Both the node asked and the
  homes share an answer for 300 ms.
- **Results come latest first**, not by score. A desk wants that, and times from different homes
  merge exactly.

We built no other design, and rejected these by reasoning alone. One central index would need its
own failover and feed. Pushing changes to pages would send each of them thousands a second, to show
fifty. Indexing each keystroke would need the text's order on the core thread.

## Figures

Times are median and p99, in milliseconds, from `bench search --runs 1` on one machine of 32 cores:
a million stories on 30 nodes.

| Query | A quiet machine | The same, with a rack down | The first run: at low priority, at a load of 167 | The same, with a rack down |
| --- | --: | --: | --: | --: |
| list | 30, 52 | 26, 49 | 132, 1,017 | 193, 735 |
| the user's own stories | 30, 50 | 26, 58 | 112, 851 | 205, 558 |
| a word of one story | 19, 38 | 15, 33 | 96, 1,287 | 142, 399 |
| two words | 38, 62 | 33, 56 | 148, 423 | 240, 664 |
| a phrase of three | 30, 89 | 26, 79 | 193, 713 | 280, 692 |
| queries of each kind (a count) | 173 | 192 | 28 | 24 |
| a change tops the list, worst of ten | 454 | | 810 | |
| indexing from nothing | 95 s | | 186 s | |
| largest node | 471 MB | | 485 MB | |

No answer was wrong or partial. The benchmark checks that results are in order and match the query,
and that nothing is missing of the latest 10,000 stories or of the one that the words came from. An
index of 100,000 stories is about 220 MB. The made-up language has only 4,000 words, which makes for
long lists of matches and a small dictionary.

**The first run's miss was mostly the machine.** On nine nodes at a load of 180 to 250, a list took
74 ms with 300,000 stories and 81 ms with 9,000. What is left is young JVMs and a dozen hand-overs
between threads. Lucene's own share is small. This is one home's 100,000 stories, warm, as median
and worst CPU time:

| | list | two words | a phrase | indexing them |
| --- | --: | --: | --: | --: |
| A filter for the shards asked for | 3.9, 7 | 5.2, 11 | 5.3, 76 | 21 s |
| **A filter against those not asked for, mostly none** | 2.6, 7 | 4.8, 13 | 4.1, 49 | the same |
| That, and the index sorted by time | 1.9, 4 | 4.2, 9 | 4.1, 31 | 28 s |

Sorting lost, since indexing runs beside the keystrokes and searching has time to spare.

What it costs the typists: `bench desk --scale 0.1` on 3 nodes, twice, each time on two clusters at
once (load 125 and 120). On one, every node was asked for the list about once a second. The hot
story has only 200,000 characters at that scale.

| | nobody looking | the desk open |
| --- | --: | --: |
| saved p99, ordinary stories, ms | 56, 108 | 63, 107 |
| seen p99, ordinary stories, ms | 63, 120 | 71, 121 |
| busiest node, cores | 0.32, 0.29 | 0.44, 0.40 |
| the indexer's CPU in three minutes, s | 0.5 to 0.7 | 4.2 to 5.0 |
| the optimising compiler's, s | 14 to 16 | 22 to 26 |
| largest node, MB | 312, 312 | 370, 420 |

Compiling Lucene and the HTTP client costs a young node more than running them. With the typing
over, the indexer took 18 ms in 30 s.

With nobody looking, over six minutes of that load, the indexer took 1.1 to 1.2 s of a node's 117
to 126. Refreshing only once a minute then (6c2a85f) gave 1.4 to 1.5 s, so it was taken out again.

**The big story** is put in order anew each time that it is indexed, about once a minute while the
desk is open. In two early runs of `bench hot` on a busy machine, a node with the desk open reached
528 and 632 MB. [sign-off.md](sign-off.md#keeping-it-off-the-keystrokes) has a quiet machine's
figures. Indexing it a page at a time would not do: a word is often typed in two bursts, pages
apart.

## What went wrong

- **A moved shard was called complete too soon.** A new story may go unread for 3 s before an answer
  counts as partial, or a busy desk would always be. A shard that had just been copied got the same
  grace, and `SearchTest` saw 23 of 40 stories in an answer that claimed to be whole. Now a shard is
  compared afresh whenever its home comes into sync.
- **A node cut off from the others called its answer whole**, since it still counted itself in sync.
  It must now be in touch with another home.
- **The indexer left a story alone for 200 times as long as it had taken to read.** The first
  reading also loads the classes, and any can meet a pause, so in a browser test a headline had not
  appeared after 20 s. Size decides now.
- **Filling the benchmark through laptops** wrote 20,000 stories in under a minute at load 180,
  which is over half an hour for the million. It writes the disks directly.

## Limits

- The first question after a start, or after ten minutes with none, wakes the indexes. It may take
  two seconds, and be partial. On a busy desk, [so may the next ones](../bugs/search/busy-search-was-partial-without-need.md).
- A disk does not say when a story changed. After a rebuild or a move, the time is that of the latest
  burst by its author's clock. Otherwise [no single clock decides](../bugs/search/a-slow-clock-hid-the-newest-story.md).
- The index has what is durable on its node, which for a moment may be more than is saved.
- A story too large for a sixth of the heap is [read from the node's copy](../bugs/search/search-cut-large-stories-short.md).
  Passages come from a story's first 8,000 characters. Words match whole, but for English endings (Porter's stemmer).
- The page asks only the address that it came from. Without a load balancer, if that node dies, it
  says so and shows the laptop's own stories.
