# A node with a damaged `orders.json` forgot every revocation, and still vouched

A node now keeps its orders in two files, and mends one from the other. If it can read neither, it treats its data
folder as an old copy, and waits for the other homes.

**Found by** a tester of the operator's tools.

**How it showed.** One node was down during `revoke` and `archive`. A bit flipped in the second's `orders.json`, and the
third went down. A revoked editor then read, wrote and signed off, and the archived story took edits.

**Cause.** The node logged a warning and went on with no orders. Its store was whole, so it counted in quorums, and as a
source of news.

**Not chosen.** To give up the node's claims to its shards, as after lost writes. A passing read error on two homes
would then need `cluster recover`.

**Tests.** `GossipTest.oneDamagedOrMissingFileLosesNoOrderAndIsMended` and
`RevocationTest.aNodeWhoseOrdersAreDamagedDoesNotVouchForARevokedUser`.

**Cost.** Each order is written twice, and so is each request with an admin's own token. A node that has lost both files
saves nothing until both other homes have answered.

**`--trust-copy` undid that.** A tester of this fix found that `status` shows such a node as a copied folder, and offers
`--trust-copy` if it was not put back from a backup. That is true of it, and it then vouched with no orders.

The node now writes the file `orders-lost`, and refuses `--trust-copy` while that is there. It deletes the file once it has
heard from two racks, as an empty disk must. The file outlasts restarts, since the damaged files are soon replaced.
`RevocationTest.norDoesItOnceItsCopyIsTrusted` tests that. The cost is that its shards wait for the home that is down. The refusal
tells an operator who cannot wait to delete the file, and to repeat each revocation and archiving.

**Limits.** If somebody deletes both files and leaves the store, the node takes itself for one that never had an order.
