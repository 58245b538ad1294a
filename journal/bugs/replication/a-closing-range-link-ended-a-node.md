# A closing link for ranges ended its node

**Found by** an independent tester, whose record of requests had a node exit with nobody having touched it. The tester then repeated it by holding the core in a debugger.

**How it showed.** A node ended with a `ConcurrentModificationException` during a change of keys. Gossip and a reading of the metrics could have done the same. Nothing was lost.

**Cause.** A link that copies ranges moves to the thread `bulk-io`, and Netty runs its close listener there. That listener removed the link from two plain collections, which the core walks.

**Fix.** The listener hands the removal to the core. The other close listeners already did so, or belong to one thread.

**Test.** `PeerNetworkTest.aBulkLinkThatClosesChangesNothingUnderTheCore` closes such a link while the core is held in a task. It failed without the fix.
