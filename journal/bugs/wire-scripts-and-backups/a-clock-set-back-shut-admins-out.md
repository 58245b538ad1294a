# A clock that was set back shut admins out of a node

Each admin's request now gets an entry in the gossip that is later than the last, whatever the clock says.

- **Found by** a tester of [the fix for suspensions](a-woken-machine-trusted-old-proofs.md), on a lead from its author.
- **How it showed.** A node's clock was ten minutes fast during one revocation, and was then put right. The node
  answered later revocations with 503, "not yet on disks in two racks". That would have lasted for the ten minutes.
- **Cause.** Nodes answer gossip only if it has news. A request's entry was dated by the time of day, so it lost to
  the one before.
- **Test.** `GossipMapTest.aNodeWhoseClockWasSetBackIsStillAnswered`.
- **Cost.** None.
