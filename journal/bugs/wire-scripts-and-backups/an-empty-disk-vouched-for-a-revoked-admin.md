# An empty disk vouched for a revoked admin

An order or a read with an admin's own token now waits for the same news from another rack as an edit or a search.

- **Found by** a tester of [the fix for searches](a-cut-off-node-searched-for-revoked-users.md).
- **How it showed.** One node was down during `revoke`. Then the second lost its disk, and the third went down. The
  revoked admin revoked a colleague through the first, and that spread to every node.
- **Cause.** Any peer that confirmed the gossip counted as a second rack, also one that had lost the revocations.
- **Tests.** `RevocationTest.aPeerWithAnEmptyDiskDoesNotVouchForARevokedAdmin` and `norDoesItForHerReads`. The first
  fix left out the routes that only read, so she could still fetch any story's history from that node.
- **The same elsewhere.** She could also ask the emptied node, which believed the one that had been away. A node that has
  lost its own disk now answers admins and searches only once it has heard from two racks
  (`RevocationTest.norDoesTheNodeWithTheEmptyDiskGoByOneThatWasAway`). A folder that is known to be a copy counts as an empty one.
- **Still open.** The status and [`?copy=local`](revoked-admin-reads-local-copies.md), which may wait for no other node.
- **Cost.** Such a request gets 503 while the other racks have only empty disks in reach, and so does a
  search on an emptied node while another rack is gone. The commands are not affected.
