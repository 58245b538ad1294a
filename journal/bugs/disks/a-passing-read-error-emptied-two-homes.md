# A passing read error emptied two homes

A node now gives up a store for read errors only while two other homes have each of its shards.
Until then it keeps the store and tries again.

**How it showed.** Shared storage failed the reads of one file on each of two homes. Both set their
stores aside, and the shard answered "not now" until an operator had put them back.

**The cause.** Each node decided alone, and alone it cannot tell a passing fault from a bad sector.
The first attempt, [a wait of ten minutes](a-bad-sector-stopped-its-node.md) if several files
fail, covered only some faults.

**The fix.** `OtherHomes` asks the other nodes first. A node does not answer while it decides, so two
of them never count on each other.

A second reader found two holes. The node waited only for the files that had failed first, so a fault
that moved to another file still condemned the store. And a node whose operator moved `store` away, as
its log advised, exited with an error. `DataFolderTest` has both.

**The tests.** `UnreadableStoresTest`, with real nodes, and `PassingReadErrorTest`.

**The cost.** A node with a bad sector stays down while another home of its shards is down. If two
disks are both beyond repair, the operator must move their stores away before `cluster recover`.
A wrong checksum, which comes back at every read, still sets a store aside at once.
