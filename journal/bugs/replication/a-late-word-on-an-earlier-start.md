# A late word on an earlier start stopped a refill

A node now keeps the highest of its incarnations that a peer has confirmed. It kept the last.

**Found by** an independent tester, with seeds 91010794 and 91013593 of the simulator at b594d31b.

**How it showed.** With every fault healed, an emptied home and a newcomer each copied everything, and never got in sync.

**The cause.** A source confirms each start of a node once that is witnessed. Those waits are queued by set of homes, so after a move the confirmation of an earlier start could come second.
The node then believed that the source did not know of its present start, until their connection broke.

**The test.** `ShardTest.aLateWordOnAnEarlierStartDoesNotStopARefill`.
