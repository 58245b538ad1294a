# A key as one batch, and what is left of its cost

A key now enters a story as the same checked batch as a page, and the news that it waits for is one numbered question in each turn.
That took a quarter off the time of the nodes' own code and nearly half off its garbage, but **the aim of halving a key's whole cost is missed**, because four fifths of that time is waiting for memory.

Unless a figure says otherwise, it is a single run on six cores of a busy virtual machine.

## The problem

Three one-core nodes held 3,250 typists, and the bare relay 13,000. Since then every offer had also begun to [wait for news](news-after-the-request.md).
`bench capacity --only 3000`, with async-profiler on one node, gave these figures for each key, on all three nodes together.

| | Each key |
| --- | --: |
| Processor time, µs | 289 |
| Garbage, kB | 14.3 |
| Packets to laptops | 3.07 |
| Packets between nodes | 0.39 |
| Fsyncs | 0.07 |

| Where the time went | % |
| --- | --: |
| Writes to laptops | 14 |
| Other socket work and the loop | 12 |
| Forwards and notices, on the other two homes | 12 |
| Votes and streams coming in | 10 |
| Gathering writes, and voting after them | 10 |
| The disk's thread | 11 |
| Offers, and their wait for news | 8 |
| Compilers and the collector | 9 |
| Fan-out, ticks, sweeps and the rest | 14 |

So a turn already sent each peer one packet, with about thirteen messages in it.

## The roofline

Real processes gave 289 and 312 µs for two builds of which the second was the cheaper. So we ran the nodes' own code on one thread, with no sockets or disks.
That is now `bench key`. To compare builds, its forerunner loaded each into one JVM and gave them 200 ms of typing in turn.

| The same work for each key | µs a key |
| --- | --: |
| 60 typists in 29 stories | 12 |
| 3,000 typists in 1,430 stories | 60 |

| One read from an array of | Each waits for the last, ns | Independent, ns |
| --- | --: | --: |
| 1 MB | 12 | 3 |
| 16 MB | 172 | 15 |
| 256 MB | 222 | 15 |
| 256 MB, without huge pages | 339 | 24 |

So the instructions take 12 µs, and the rest is about 250 reads of cold memory, one after the other. This machine's last cache is shared with other virtual machines, and holds next to nothing of ours.
Three writes to laptops take 38 µs and the sockets' reads about 20, so the floor is about 70 µs and the disk. The relay takes 95.

## Each change alone

| Change | Time of the nodes' own code | Its garbage, kB | Messages between nodes |
| --- | --: | --: | --: |
| Before | | 9.4 | 5.7 |
| 1. News by ticket | −10% | 7.9 | 5.1 |
| 2. One batch and one road | −5% | 7.4 | 5.0 |
| 3. Fewer look-ups | −6% | 6.4 | 5.0 |
| 4. One node is asked for news, and 5. one reader and writer for a thread's small batches | not timed alone | 4.9 | 4.7 |
| All five, timed together | −26% | | |

1. An offer had waited for the next millisecond. Then two nodes were each sent two messages, and answered with two, and each answer had the median of all clocks worked out again.
   The offer also entered and left a quota, and asked for a tick. Now it takes the number of the turn's question, and the first kilobyte on a connection is not counted.
2. `ForwardPage` is gone, and `Forward` has one author's edits and one checksum. A key that nothing stands in the way of is taken as a page was, and is forwarded at once.
3. A connection holds its user's rate buckets. Subscriptions and authors are found through small arrays, and sets that are nearly always empty are shared until they are not.
4. This saves an idle node two packets a key. A node that has stopped then costs one save 4 ms.
5. A key is decoded or encoded six times, and each time made about ten objects.

On an idle machine of 32 cores, changes 1 to 4 (aca75c10) ran three times in turn with the code before them (77b76132).

| | Before | After |
| --- | --- | --- |
| `hot`, 6 nodes: saved, median, ms | 3.7, 3.8, 3.6 | 2.5, 2.6, 2.8 |
| The same, p99 | 8.8, 9.0, 8.7 | 8.1, 8.7, 9.3 |
| The same: garbage, kB a key | 62.5 | 52.2 |
| `capacity --only 4000`: saved p99, ms | 125, 141, 124 | 62, 47, 76 |
| The same: seen p99, ms | 137, 153, 140 | 71, 58, 88 |
| The same: µs a key | 208, 217, 215 | 197, 191, 192 |
| The same: kB a key | 14.3, 14.1, 14.3 | 11.8, 12.3, 11.8 |

A node with time to spare makes smaller batches, so the gain shows more in the wait than in the cost. Before any offer waited for news, the median in `hot` was 2.2 to 2.6 ms, in other runs.

A profile of `bench reconnect` also showed that each chunk of a catch-up added up the weights of all later pages, which was 6% of a home's core thread. It is now a subtraction. We did not time that again.

## What lost

**Sending the edit with the question.** The first home would log a key only once it had an answer, and the others would check for it that its revocations and its clock were current.
It needs a trial admission before the real one, and homes that judge each other's edits. It gains a guest nothing, since one of its homes is in its own rack.
It saves no packet, because the answer must come before the fsync. What it could save is one round trip, and the table leaves about 0.2 ms for that. Reasoned only.
Between sites, or with turns 2 ms apart, it would be worth more. [A later design](keys-ahead-of-the-news.md) does save that round trip.

**One stream for each guest, and none between homes** ([the patch](one-stream-for-each-guest.patch)). With ten crowds on nine nodes, it took the nodes' own code from 134 to 116 µs a key, and from 14.3 to 11.4 kB.
That is an upper bound: the patch sends no notices, fetches on no gap, and stops a guest's stream when one home dies. A notice of one key is longer than the key, and needs the same look-up.
A guest that waited for a gap would also wait for every stall of its one home, where today the first of three streams wins. Crowds are a sixth of a desk's keys, and we estimate the gain at 2% of a node there.
So edits still reach a guest three times, and passive homes stay. In the profile of backlogs, all writes between nodes were 5% of a home's core thread.

**Fetching a story ahead** ([the patch](fetching-a-story-ahead.patch)). Independent reads wait together, so we read the first word of each of a story's objects before a key went through them.

| What was fetched | Time of the nodes' own code |
| --- | --: |
| About 140 objects, found by reflection | −5%, −7%, −7% |
| About 40, listed by hand | −1%, −4% |
| Those, and each log's open record before a commit | −2%, −4% |

A story's own objects are made together and lie together, so they were the cheap reads. The dear ones belong to an author, a connection, a shard or a hash table.

**Logging the forwarded bytes.** A key that stands alone takes about 30 bytes, and two to seven in a log record that already names its author. So the store would get several times the entries. Reasoned only.

**One vote for a whole turn** had been [built and removed](a-key-between-homes.md#the-stream-which-lost) before, and this profile agrees: decoding all votes is 1% of a node.

**The JVM's own limits on inlining** saved 4% of the garbage, and no time that we could see.

## Wrong guesses

- We expected change 3 to gain 15%. Most of the reads that it removed were only the first to reach an object, and the next reader then paid for it.
- From a profile we put the spare streams at 3% of a crowd's cost. Removing them saved 14%, since each copy comes in another turn and finds its authors cold again.
- A key that was forwarded at once could pass the probe that opens a story. The probe then found it unsaved and woke both other homes, which `PassiveHomeTest` caught. A key now waits for a probe that is due.
- We thought that the scripted scenes guarded the short road's comparison of checksums, as they do the long road's. With that comparison planted out, six of their classes passed. `ForkedRunTest` now has a scene for it.

## What is left

The other two homes still visit a story for every key, and all three rewrite its log, its digest and its time. That is about a third of a node.
They could append the key to one log for the whole node, vote from the author's count and checksum alone, and bring each story up to date once a second.
We estimate a fifth off a key's whole cost. Everything that reads a disk would then have to know of that log: a start, anti-entropy, ranges, backups, search, `inspect` and `purge`.
