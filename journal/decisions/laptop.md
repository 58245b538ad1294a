# The laptop's store, and when it leaves a node

A laptop keeps one append-only file for each story, so that the fsync of its own edit also covers
everything that the edit refers to. At first it left a node when an acknowledgement was overdue;
it now [compares two nodes](failover.md).

All figures are from one shared 32-core machine, at a load average of 25 to 90. They show that
things work, not how fast.

## The store

R8 wants an edit, *and all it refers to*, fsynced before it is called saved. In a hot story an edit
refers to words that came a millisecond ago, and a watcher gets 700 edits a second that must not
cost an fsync each.

| Option | Why, or why not |
| --- | --- |
| One log for the laptop | A start or an open must read all of it, or keep an index. Not built. |
| A file for each story, and a shared log for unsaved edits | The log depends on the story's file, so one edit can need two ordered fsyncs. Not built. |
| SQLite or RocksDB | The simulator could not tear its writes, and 4,200 of them do not fit one process's open files. Not built. |
| **One file for each story, in order of arrival** | Any prefix is a consistent copy, so the fsync of an own edit covers all that it refers to. |

Others' batches are appended as they came, every 5 s or 64 KB. An empty `.unsaved` file tells a
start which stories to load. Compaction goes in slices, at a random one to three times its
threshold, since all the watchers of a story would otherwise reach it together.

**A guess that this machine did not confirm.** Zeros are written ahead, so that an fsync changes no
size and needs no journal commit. With 16 threads each appending 50 bytes and syncing, three runs,
p50 / p99 in ms:

| File | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Growing file | 0.44 / 6.1 | 0.46 / 5.9 | 0.56 / 12.9 |
| **Zeros ahead** | 0.51 / 6.2 | 0.53 / 6.2 | 0.59 / 8.5 |

There is no gain. This disk's ext4 runs without a journal, so the case that the zeros are for has
not been measured. They stay, at 16 KB or more for each story that is typed in, because a laptop's
disk usually has one.

**The promise that an edit is on the laptop's disk 250 ms after `quillhouse laptops` has replied**
does not hold by itself when thousands of laptops make their first edit at once. Replying after the
fsync would slow every sequential script. So writes do not queue behind their own laptop's fsync,
and `quillhouse laptops` stops taking edits while the disk is behind. 3,000 laptops typed three keys
each in one burst and were killed 0.6 s later: 8,839 keys had had a reply, 8,801 were there after
the restart, and so were all the 6,743 that were 250 ms old.

## Leaving a node

This was the first design. [A standby](failover.md) has replaced it.

A dead node closes its sockets. A paused or cut-off one does nothing, and the only evidence is an
acknowledgement that does not come. Moving too eagerly turns an overload into a storm, so the design
makes a false alarm cheap: the laptop dials *beside* its connection, and switches only if the
acknowledgement is still overdue when the other node says welcome.

- **Overdue** is 2.5 times the median of the last five round trips, and at least 150 ms. TCP's mean
  and deviation were rejected on paper: one answer that sat out a 5 s outage would stretch the wait
  to 5 s, and it would take some twenty keys to shrink again.
- Each move within 5 s of the last doubles that, up to 3 s. A cluster that can save nothing gets
  fewer than 30 dials a minute from a laptop.
- Bytes of an unfinished message show that the node is alive. Otherwise a chunk that takes two
  seconds on a slow line would look like silence every time.
- If the laptop's own timer fires late, the node gets one more timeout, since it was the laptop that
  stood still.
- When a node fails it, the laptop avoids that node's whole rack. Typists go to a home, watchers to
  any node, and after a kill those with nothing to save wait up to 150 ms.

`bench failover --nodes 6 --scale 0.03` (127 laptops), one run, over a node's failure and two
racks':

| | Worst save | Watchers live again | Copies match after a heal |
| --- | --: | --: | --: |
| Kill | 55 ms | 210 ms | 206 ms |
| Pause | 166 ms | 1,578 ms | 111 ms |

A watcher has no acknowledgement to miss, so after a pause it waits out three heartbeats. That is
nearly all of its 1.6 s.

On `bench train --nodes 3 --scale 0.3` the laptop made a new connection twice for two drops, so 2%
loss at 300 ms never made it move. A keystroke cost 32.7 bytes of payload: 10.7 up, and 22 down,
where the laptop's own edit comes back with its acknowledgement and the heartbeats.

## What went wrong

- The first redial after a connection that had lived under a second waited up to 8 ms, as if it were
  flapping. A test expected 5; it is now 4.
- The rejection of an old token could cross its renewal on the wire. The simulator found it: see
  [bugs.md](../bugs/earlier.md).
