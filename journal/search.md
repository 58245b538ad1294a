# The desk's list, and search

**The problem.** The home page lists a million stories by latest change and searches them, each in 200 ms and with a rack down. About 2,000 of them
are changing at any moment, one of two million characters. A node has no text to index, thirty share a machine, and a keystroke must not notice.

## The design

- **Each home indexes its own disk**, in Lucene. The core knows nothing of it: `WatchedDisk` sees which digests were written.
- **The index has no log.** Each document carries its story's digest, and comparing those with the disk's mends it after a crash, a wipe or a move.
  An index that cannot be read is erased. So it is committed only once a minute.
- **Order is fresh, and words lag.** A story's time is laid over the index from memory at each write. Its words are read again after 3 s, and
  later the bigger it is.
- **The work follows attention.** A node that has not been asked for ten minutes waits until stories are quiet, and takes a fiftieth of a core at most.
- **Any node asks one home of each shard**, in its own rack first, and the next after 250 ms or a refusal. If a shard is left that no home covers,
  the answer says `partial`.
- **Pages poll**, the plain list each second and anything else each ten. Both the node asked and the homes share an answer for 400 ms.
- **Results come latest first**, not by score. A desk wants that, and times from different homes merge exactly.

I built no other design, so these were left on reasoning alone. One central index would need its own failover and feed. Pushing changes to pages would send
each of them thousands a second, to show fifty. Indexing each keystroke would need the text's order on the core's thread.

## Figures

All are from one machine of 32 cores that was busy with other work, with the load average given. Times are median and p99, in milliseconds.

| `bench search` | 1,000,000 on 30 nodes, niced, load 167 | a rack down | 100,000 on 3 nodes, load 66 | a rack down |
| --- | --: | --: | --: | --: |
| list | 132, 1,017 | 193, 735 | 13, 32 | 13, 32 |
| mine | 112, 851 | 205, 558 | 13, 34 | 12, 30 |
| a word of one story | 96, 1,287 | 142, 399 | 8, 28 | 8, 22 |
| two words | 148, 423 | 240, 664 | 17, 41 | 16, 35 |
| a phrase of three | 193, 713 | 280, 692 | 16, 92 | 14, 92 |
| questions of each kind | 28 | 24 | 238 | 254 |
| a change tops the list, worst of ten | 810 | | 470 | |
| indexing from nothing | 186 s | | 83 s | |
| largest node | 485 MB | | 371 MB | |

No answer was wrong or partial. **The million missed 200 ms**, and has not been run on a quiet machine. The smaller run gives each node as many
stories as the full one, so it shows what a home's share costs, but not the wait for the slowest of ten. An index of 100,000 stories is about 220 MB.
The made-up language has only 4,000 words, which makes for long lists of matches and a small dictionary.

What it costs the typists: `bench desk --scale 0.1` on 3 nodes, twice, each time on two clusters at once (load 125 and 120). On one, every node was
asked for the list about once a second. The hot story has only 200,000 characters at that scale.

| | nobody looking | the desk open |
| --- | --: | --: |
| saved p99, ordinary stories, ms | 56, 108 | 63, 107 |
| seen p99, ordinary stories, ms | 63, 120 | 71, 121 |
| busiest node, cores | 0.32, 0.29 | 0.44, 0.40 |
| the indexer's CPU in three minutes, s | 0.5 to 0.7 | 4.2 to 5.0 |
| the optimising compiler's, s | 14 to 16 | 22 to 26 |
| largest node, MB | 312, 312 | 370, 420 |

Compiling Lucene and the HTTP client costs a young node more than running them. With the typing over, the indexer took 18 ms in 30 s.

**The big story is a miss.** `bench hot` on 3 nodes, once each, one after the other (load 109 and 120); each run makes two such stories:

| | nobody looking | the desk open |
| --- | --: | --: |
| largest node, first story and second, MB | 338, 509 | 528, 632 |
| seen p99, first story and second, ms | 56, 61 | 215, 36 |

The story is found, but a node with the desk open passes 512 MB. I believe that building the text grows the heap, which does not shrink again; I have not
shown it, nor whether the 215 ms is that or the machine. The 509 is not free of the desk either, since by then the indexer had done 1.6 s of work.
Not tried: indexing a big story a page at a time, without putting it in order.

## What went wrong

- **A moved shard was called complete too soon.** A new story may go unread for 3 s before an answer counts as partial, or a busy desk would always be.
  A shard that had just been copied got the same grace, and `FindingStoriesTest` saw 23 of 40 stories in an answer that claimed to be whole. Now a
  shard is compared afresh whenever it becomes sound.
- **A node cut off from the others called its answer whole**, since it still vouches. It must now be in touch with another home.
- **A story rested for 200 times as long as it took to read.** The first reading also loads the classes, and any can meet a pause, so in a browser test
  a headline had not appeared after 20 s. Size decides now.
- **Filling the benchmark through laptops** wrote 20,000 stories in under a minute at load 180, which is over half an hour for the million. It writes the disks directly.

## Limits

- A disk does not say when a story changed. After a rebuild or a move, and for edits made offline, the time is that of the latest burst by its author's clock.
- The index has what is durable on its node, which for a moment may be more than is saved.
- A story is read as far as a sixth of the heap allows. Passages come from its first 8,000 characters. Words match whole, with no stemming.
- The page asks only the address that it came from. Without a load balancer, if that node dies, it says so and shows the laptop's own stories.
