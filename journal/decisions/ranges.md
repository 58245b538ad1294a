# Refills and moves copy ranges of keys

A disk that lacks many of a shard's stories fetches the quiet ones in ranges, as the bytes that they have on the source's disk, and writes them in
ordinary batches after checking each against its digest. Anti-entropy then runs as before, and is still the only proof.
Ranges have since [come to carry any story](catching-up-by-bytes.md).

## The problem

Each story was opened as a subscription on all three homes, on the thread that serves keys. That took 22 messages a story, and its text crossed twice.
A year's 700,000 stories would have left a shard on two copies for 11 to 20 minutes, with slow keys throughout.
The independent check broke promise 7 this way in several runs.

All figures are from three nodes with TLS that shared four cores of a busy virtual machine, at a load average of 25 to 55 unless another is given.
So trust the CPU times more than the wall times. A story is `bench refill`'s: 2,500 characters in about 200 bursts.

## The roofline

A packed story is 1,917 bytes, so a year is 1.34 GB. The disk and loopback each carry about 950 MB/s, which is **1.4 s**.
Two things that we chose to keep cost far more:

| For 700,000 stories | Seconds |
| --- | --: |
| Checking each against its digest, at 77 µs, on four threads | 13.5 |
| RocksDB taking them, while 400 other writes a second land among them | 15.5 to 19.7 |

They overlap, so the design can just reach 20 s on a node with six or more cores. **That size has not been run.**

## Results

| | Before | After |
| --- | --: | --: |
| 100,000 stories, s | 171 | 5.6 and 5.9 |
| The receiver's CPU, s | 196 | 16.4 |
| Of that, its core thread, s | | 1.0 |
| A source's CPU, s | 118 | 2.0 and 3.1 |
| Of that, its core thread, s | | 0.2 and 0.3 |
| 20,000 stories while 126 people type, s | 41.0 | 7.6 |
| Their saved p99 above calm, ms | 457 | -22 |

The first five rows are not quite equal work. The run before had 126 typists for its first minute, and compilers on its cores. The runs after had neither.
The last two rows are the same command, one run each. Calm was 188 and 123 ms there, since four young JVMs filled the cores, so they cannot show
whether a refill stays within 5 ms. **The 2 s for a day's stories was missed on these cores.** With nobody typing, the first 20,000 came 2.0 and
2.3 s after the port opened, and later ones at 25,000 to 32,000 a second. A new JVM spends its first seconds compiling the decoder.

On real nodes, with 100,000 stories and 20 typists, one source was paused in mid-copy, then the other was killed, and then the receiver. It had written 55,578
stories when last asked, and wrote 44,023 more after its restart. All 4,665 keys were saved, and 100 sampled stories matched.

## The options

### File ingestion lost to plain batches

A prototype that ingested table files had copied 43,000 stories a second, with nobody typing. So I expected ingestion to win.
[A small program](ranges-ingestion.java.txt) writes 714,000 stories into a store with a node's options, six shards at a time. Another thread fsyncs 400
small writes a second all over the same keys. Three runs each:

| | Seconds | CPU, s | Written, GB | A small write's p99, ms | Its worst, ms |
| --- | --: | --: | --: | --: | --: |
| **Batches of 384 KiB** | 15.5 to 19.7 | 28 to 34 | 9.1 | 9 to 16 | 28 to 37 |
| Ingested files of 7 MB | 21.7 to 25.3 | 28 to 34 | 9.1 | 15 to 19 | 44 to 62 |
| Batches, with large values in blob files | 11.5 to 20.5 | 22 to 35 | 3.2 | 5 to 12 | 11 to 37 |

Ingestion wrote no less. The likely reason is that typed keys fall inside every file's range, so each file forces a flush, lands in the first level,
and is compacted like any other. It would also have needed its own order with a shard's deletion, and its own count of writes.
Batches get both from `GroupCommit`.

Blob files write a third as much, but were not clearly faster. They change how every page is stored, and need garbage collection. They are the next thing to try.

### What to check

| For one story, warm | µs | Garbage, kB |
| --- | --: | --: |
| Building the replica, as a load does | 139 to 240 | 148 |
| **Adding up the digest, with only a count for each author** | 77 to 94 | 58 |
| The same if it is stored in rows, not packed | 59 to 64 | 53 |
| Only decoding the rows | 25 to 31 | 45 |

A CRC would cost about 1 µs, but only shows that the bytes are those that were written. The digest was made from the edits when they were applied,
so it also catches a bad encoder or a flipped bit in memory, and stories of earlier releases have one. With the store at 16 s, a free check would gain
little at full size. It would help the cold start. The receiver checks, since the sources are serving keys.

### Packing

By itself, packing halves a story (4,001 bytes to 1,917), and so the work of the store and the network. It costs 18 to 30 µs in each check. A tail is packed
only when its story leaves memory. Stories that were quiet before this stay in rows, and are copied as they are.

### The second connection

Revocations and incarnations rely on the order of one connection. A range needs no order, because it claims only that some edits are saved, and that
stays true. The exception is a disk that an operator has given up. So each request names the incarnation that the first connection has met.

The connection uses the same port and handshake, and its socket then moves to another thread. So no firewall changes, and the simulator runs the shipped
code on its usual faulty sockets. A new port, and HTTP, were rejected by reasoning alone. What the thread gains by itself was not timed. It took 0.4 s
off the receiver's core thread for each 100,000 stories.

### When to use ranges

One rule covers an empty disk, a move, a restart in mid-copy and a long cut: the source has over a twentieth more quiet stories than this disk has stories.
So a disk that has lost only its completion records does not download everything again, and no cursor is stored.

## What went wrong

- **Refusing a damaged story was not enough.** The round then asked for it singly, and a load never compared a story with its stored digest. So a text that
  still decoded was copied after all, in the first test of that. Now the receiver has the source verify its copy, and the source withholds it.
- **That fix deadlocked.** The story came singly from the sound source, and so had a log. A home that is copying compares every such story with both
  sources, and the damaged one no longer answered. Nor could it mend itself, which takes two complete homes. Now the range is fetched again from the other
  source. The story stays quiet, its digest equals the damaged home's stored one, and that home is then mended by R4.
- **Few simulated stories fall quiet**, since runs are short. Six runs in ten now begin with some on the disks.
- **Searching seeds for two planted bugs** gave no verdict in several minutes of a full machine, so scripted scenes catch them. Another, which made
  `StoryCache.reserve` always succeed, had two damaged homes ask each other without end. It is planted in the caller instead.

## Search afterwards

Indexing a typed story takes about 510 µs when warm: 155 to build its text, and 355 in Lucene, before merges. So a year is over 360 core seconds, and
tuning our part could gain a quarter at most. Two changes spread it instead:

- A rebuild takes half of the processors, up to eight, and merges run beside it. It waits until ranges have stopped coming.
- Each rack begins with another third of the shards. One index of each shard is enough, so after a restore search should be whole after about 120 core
  seconds on each home. After a refill it is whole all the time, through the other two.

Neither was timed alone, nor at full size. Two nodes that shared four cores each indexed 100,000 stories in 60 s, with 113 s of CPU from a cold start.
Copying a peer's index files would be quicker for a refill, but does nothing for a restore or an heir, and was not built.

## The wait before a dead node is replaced

It is now two minutes, down from five. While a copy took ten minutes and slowed every key, a needless one was worse than waiting. Now the wait is nearly all of
the time on two copies. An heir copied 100,000 stories in 12.5 s, with four nodes on four cores, 20 typists and a load average over 100. Its first range came
23 s after the kill, with the wait set to 10 s.

One minute was rejected by judgement, not by measurement. Many servers take longer to reboot, so each reboot would move its shards twice, and a shard that is
moving has more ways to stall than one that is waiting.

## What is left

- Stories that are in use, have a log left by a crash, or pack to over 384 KiB still go one by one.
- Damage that still decodes is found only in a range. A story that is copied singly is not compared with its stored digest.
- If the sound source is away for 2 s just when damage is found, that story comes singly, and the shard can need an operator, as with two lost disks.
- A busy node waits between ranges by its batching delay. What that gains was not measured.
