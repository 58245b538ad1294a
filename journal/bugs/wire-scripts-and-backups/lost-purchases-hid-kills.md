# A lost purchase or mark hid kills

**Found by** an independent tester, from the code.

**How it showed.** With the customers' records set back and the story's shard whole, a kill was left out for a customer who could have had the item.

**Cause.** A kill went to everybody only if the loss was in its own story's shard. That covers a restore, but not every rebuild.

**Fix.** After a loss in any shard, a later hold or kill of earlier words goes to every customer.

**Test.** `EntitlementTest.afterTheRecordsAloneAreRebuilt…`.
