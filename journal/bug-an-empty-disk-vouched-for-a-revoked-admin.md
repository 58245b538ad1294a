# An empty disk vouched for a revoked admin

An order with an admin's own token now waits for the same news from another rack as an edit or a search.

- **Found by** a tester of [the fix for searches](bug-a-cut-off-node-searched-for-revoked-users.md).
- **How it showed.** One node was down during `revoke`. Then the second lost its disk, and the third went down. The
  revoked admin revoked a colleague through the first, and that spread to every node.
- **Cause.** Any peer that confirmed the gossip counted as a second rack, also one that had lost the revocations.
- **Test.** `RevocationTest.aPeerWithAnEmptyDiskDoesNotVouchForARevokedAdmin`.
- **Still open.** In that state she can still read what the node holds, as
  [with `?copy=local`](bug-revoked-admin-reads-local-copies.md). The same wait would close the other routes that only
  read. It was left out, since `WholeSearchTest` asks such a node for its part of a search with an admin's token.
  `RevocationTest.norDoesItForHerReads` is expected to fail.
- **Cost.** Such an order gets 503 while the other racks have only empty disks in reach. The commands are not affected.
