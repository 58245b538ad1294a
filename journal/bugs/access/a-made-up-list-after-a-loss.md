# A made-up list locked people out after a loss (partly open)

**Found by** the author of [an earlier fix](a-made-up-list-locked-everybody-out.md), by reading.

**How it showed.** In a cluster that had been rebuilt or restored, a writer's altered laptop could restrict a story to herself.

**Cause.** Any loss made nodes believe laptops.

**Fix.** A rebuilt cluster has the key to every receipt, so it now asks for those. A restored one [still believes](../../decisions/lost-lists.md#what-is-left).

**Tests.** `RemovedUserTest.aMadeUpListLocksNobodyOutOfARebuiltCluster`. `norOutOfARestoredOne` is expected to fail.
