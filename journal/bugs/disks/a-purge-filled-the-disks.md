# A purge on fullish disks stopped every node, at each start

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** With disks of 86 MB that were 70% full, purging one short story stopped all three nodes, four to six times each in a minute.

**Cause.** A purge rewrites the whole store, and writes the new files before it frees the old. Nothing checked the room, and a write that finds none is a failed disk.

**Fix.** A node first checks that the disk has room for the largest step and 48 MB more. Until it has, the node serves as usual, and `purge` names it with both figures. The rewrite is also cancelled if the free space falls below those 48 MB, since other nodes may share the disk.

Rewriting in small ranges of keys would not have helped, by reading: every new table spans all keys, so the first step takes all of them with the level below. So a purge still cannot finish until an operator frees the room.

**Test.** `PurgeOnAFullDiskTest`, on a small tmpfs.
