# `backup` and `archive` could take an emptied disk for a copy, and leave out saved words

**How it showed.** A reviewer staged it with stand-ins for the nodes. "Not guilty" was saved on two
homes, and the third had "Not". No node could load the story, so the commands read the disks. One of
the two lost the story just before its disk was read. Both commands took "Not", with no error.

**Cause.** They asked once which homes were in sync, and then read the disks one after another, which
can take minutes. A node gives whatever its disk has. Meanwhile it may have been wiped, given the shard
away, or moved a damaged copy aside.

**Fix.** A disk counts only if its home is also in sync after the read. That alone left a gap: the home
might finish refilling between the read and the question. So a node now gives a page of its disk only if
it is in sync before and after reading it, and lost nothing between. Otherwise it answers 503.

**Test.** `EmptiedHomeTest`. Both of its tests failed without the fix.
`ArchiveTest.anEmptiedHomeDoesNotGiveItsDiskAsACopyUntilItIsRefilled` has real nodes, and got 200 without the
node's own check. No test stages a loss in the middle of one page.

**Cost.** One more request for each node's status after each disk, which takes 5 s if a node is
silent. Only a story that no node can load is read in this way.
