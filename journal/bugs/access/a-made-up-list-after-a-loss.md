# A made-up list locked people out after a loss (partly open)

**Found by** the author of [an earlier fix](a-made-up-list-locked-everybody-out.md), by reading.

**How it showed.** In a cluster that had been rebuilt or restored, a writer's altered laptop could restrict a story to herself.

**Cause.** Any loss made nodes believe laptops.

**Fix.** A rebuilt cluster has the key to every receipt, so it now asks for those. A restored one [still believes](../../decisions/lost-lists.md#what-is-left).

**Why that stays.** We weighed believing nobody in a cluster that has its backup's keys. But an honest laptop may have its list from an earlier restore, whose key is gone.
Its words would then wait for ever, or come back into an open story. Believing only receipts of unknown issuers stops no liar, who can name one. The audit names her, and an admin can undo it.

**Tests.** `RemovedUserTest.aMadeUpListLocksNobodyOutOfARebuiltCluster`. `norOutOfARestoredOne` is expected to fail.
