# One journal record for each commit

A commit's small values go to RocksDB as one entry, and wait in memory until a checkpoint writes each under its own key.
A story's last log record grows in place, so that it too is one value that is rewritten, and about thirty keys share its checkpoint.

## The problem

Each key cost each home three RocksDB entries: a log record, the story's digest and its time. The log record was later flushed, compacted,
deleted, and its deletion flushed and compacted. The disk's threads were 13% of a saturated node.

## The roofline

A commit needs one append and one fdatasync. That is the first row of the table below, which has the writing thread's CPU for one commit,
in µs, over 2,000 stories. The five ways took turns commit by commit in one process, on four cores of a busy machine.
The figures include the JIT's warm-up, and leave out RocksDB's own threads.

| Way | 1 key | 8 keys | 128 keys |
| --- | --: | --: | --: |
| Append and fdatasync | 81 | 104 | 233 |
| Before: three entries a key | 102 | 216 | 1,325 |
| The growing record alone | 106 | 234 | 1,379 |
| The journal alone | 105 | 301 | 2,206 |
| **Both** | 99 | 160 | 935 |

**Neither change gains anything alone.** With a new key for each log record, the journal writes everything twice.
Warm and with no fsync between commits, planning and applying 128 keys takes 82 to 146 µs, and gives RocksDB 8 entries and 6 kB in place of 385 entries.
So most of the 935 is probably cold caches and cold code. It is still four times the roofline, and I did not profile it.

## On real nodes

`bench capacity --only 1500` at c7979d98, with and without both changes, in alternating runs. The machine's load was about 230, which voids
the latencies and blurs the rest. Threads' CPU is summed over three nodes, for some 15 s of the run.

| Run | The writer and RocksDB's threads, s | The core threads, s | Their ratio | All CPU for a key, µs |
| --- | --: | --: | --: | --: |
| Without | 7.4 | 20.3 | 0.37 | 476 |
| With | 3.4 | 17.5 | 0.19 | 450 |
| Without | 5.2 | 17.2 | 0.30 | 499 |
| With | 4.4 | 21.3 | 0.21 | 481 |

RocksDB's flushes and compactions fell below what was measured. A key gains about 5%, where I had hoped for 10.
Three small changes are in both builds, and were not timed: a story keeps its keys, the set of unsettled stories is no longer sorted,
and `GroupCommit` sets no timer while a write is under way. A commit still wakes the disk's thread and then the core.

## What was tried

| Option | Result |
| --- | --- |
| Whole keys and values in each record, and a window of 4 MB | Built first. 1,257 µs against 1,440 for 128 keys, so it gained only 13%. A key took 240 bytes of the window, and each story was checkpointed after six keys. I had guessed that copying bytes was free, and forgot that they set the pace of checkpoints. |
| **A number for each waiting key, and only the bytes that changed** | Chosen. A key takes 48 bytes, and the window is 8 MB. |
| A new kind of change, `Append` | Not built. Every reader of a log record would have had to split it, and the simulator's disk to imitate it. A record that is one ordinary batch changes no reader, and a key in it takes about 7 bytes in place of 32. |
| A checkpoint of everything at once | Not built. Some thousands of entries are 10 ms or more, every few seconds, which is close to a p99. |
| A checkpoint every ten seconds | Needless. Bytes bound both the memory and the replay, and an idle node then writes nothing. |
| A preallocated file of our own | Not built. RocksDB is within 18 µs of a plain append for one key, and all our checks for a damaged, cut or copied log are built on its files. |

## Why it is safe

The journal is below `Disk`, so the core, the simulator and every reader see what they saw before.

- A change that goes straight to RocksDB also leaves its key in the record. Otherwise a replay would bring back a deleted log record.
- Such a write shows in RocksDB a moment before it shows in memory, so readers get a snapshot from before it until both have it.
- A record that is lost is found as any lost write is, by the store's count of writes.
- One reader did depend on log records never changing: the paging of a story too large to load. It now stops at the first short page.

`JournalTest` compares it with a plain map, with a crash after every write, on a map and on RocksDB.
