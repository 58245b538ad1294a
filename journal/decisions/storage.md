# Storage

Each node has one RocksDB store, with one log, so that a single fsync serves every story that was
typed into meanwhile. A damaged store is moved aside and refilled from the other homes, and after
any failed write the node stops.

## The problem

A save waits for an fsync on two nodes, so the disk is on every keystroke's path. A node holds tens
of thousands of stories or more, of which few are open. Repair must find a story's digest without
reading the story. And thirty nodes must be able to share one machine, at 512 MB each.

## What is stored

`DiskLayout` has the keys. A story is its [pages](pages.md), a tail of saved edits that fill no page
yet, and a log of what was applied since, all under one prefix. So loading it is one scan, and the
values are batches just as the wire has them. A snapshot is taken when a page fills, after 2,048 log
records, and when the story leaves memory; it writes only the new page and the tail. Writing the
whole story each time was ruled out beforehand, since earlier trials had traced Hocuspocus's tail to
just that.

Each write also puts the story's digest under its shard and bucket. Repair lists a bucket without
reading a story, and a start adds the digests up without loading one. Keeping each story's digest in
memory would have been simpler, but a node's memory would then grow with the archive.

## RocksDB

One store a node, with one log, makes one fsync serve every story that was typed into meanwhile. A
file for each story would need an fsync for each. A log of our own would need an index, compaction
and recovery, which is RocksDB. Neither was built: earlier trials had leaderless saving on Netty and
RocksDB at 1.3 ms p50 and 2.9 ms p99, and our hard problems are elsewhere.

The core has one write under way and gathers the next meanwhile, so the edge is small: a thread that
writes, three that read and decode, and 40 MB of memtables and cache.

**The log is simply appended to.** The guess was that this would be slow, since each fsync must also
record the file's new length, and that recycled or preallocated logs would win. They did not. Each
store wrote 150 bytes and fsynced every 2 ms, for 2 s. Three runs each, on one ext4 disk of a busy
machine (load 25 to 45 on 32 cores):

| Log | 1 store: p50, ms | p99 | 30 stores: p50 | p99 |
| --- | --- | --- | --- | --- |
| **Appended** | 0.43, 0.45, 0.41 | 2.2, 4.0, 2.7 | 0.49, 0.45, 0.50 | 2.7, 3.2, 1.8 |
| `allow_fallocate` | 0.34, 0.46, 0.38 | 1.1, 2.6, 2.4 | 0.43, 0.41, 0.41 | 1.4, 2.5, 3.6 |
| `recycle_log_file_num=2` | 0.38, 0.41, 0.44 | 2.4, 2.4, 2.5 | 0.51, 0.38, 0.57 | 7.7, 1.8, 3.3 |

Preallocating may save 0.05 ms, which is close to the noise, and it reserves more than a memtable's
worth of disk for each log. Appended, 30 new nodes take 2.6 MB. This is a virtual disk; the answer
may differ on others.

**Only what is durable can be read.** A process that is killed leaves its last write in the page
cache, where the next one would find it and report it as durable. RocksDB puts what it recovers into
a synced table before it opens, as long as `avoid_flush_during_recovery` is off, so that is set
explicitly.

## Damage

This was the first design, and it missed [lost writes](../bugs/disks/a-damaged-log-gave-old-text.md),
[holes](../bugs/disks/a-store-with-a-hole-stopped-its-node.md), [bad sectors](../bugs/disks/a-bad-sector-stopped-its-node.md)
and [stories that do not load](../bugs/disks/an-unreadable-story-stopped-its-node.md).
[The operations guide](../../docs/operate/recovering.md#a-damaged-disk) says what a node does now.

| What | What the node does | Why |
| --- | --- | --- |
| A bad record in the log | Keeps what came before it | See below. |
| A store that will not open for corruption, or has lost a file or the record of whose it is | Moves it aside and starts empty | The same command must restart a node on any folder, and two other homes have the data. |
| A bad block, met while running | Leaves a note and stops; the next start moves the store aside | The store would open again, and the node would fail on that block for ever. |
| A full disk, or any other failed write | Stops, and keeps the store | Nothing in it is wrong. |
| An entry that our own code cannot decode | Stops, and keeps the store | If that is our bug it is on all three homes, and all three would throw their data away. |

The log is recovered to the last good record (`PointInTimeRecovery`). A stricter mode would notice
damage in the middle of the log, but can also take a torn last write for corruption, and a power cut
tears the last write on many nodes at once: two homes would start empty together. As it is, damage
in the middle looks like a rolled-back disk, which R11 has to handle anyway.

Two traps. A RocksDB iterator that meets a bad block just ends, so unless its status is checked a
damaged story reads as a shorter one. And without its file `CURRENT`, a store counts as new.
`RocksDiskTest` plants both.

## The native library

RocksDB unpacks 17 MB into the temporary folder at each start, and a killed process leaves it there.
The launcher now unpacks it once for each build, so nodes on one machine also share its pages.
Without the launcher it is unpacked, loaded and deleted at once.
