# A lost record cancelled what its customer was owed

**Found by** an independent tester, with nine real nodes, beside [an erased place](a-running-deliverer-erased-a-place.md).

**How it showed.** A customer that was down was owed a kill. After `cluster recover` had lost its record, its saved place owed nothing.
With 600 later items the kill never came. With 100 it did, since a rebuild takes the cursor back some way.

**Cause.** A permit that did not name the customer counted as a decision to leave the item out.

**Fix.** After such a loss a permit also names those who have a record. Anybody else's items wait.

**Test.** `PushPermitsTest.aKillStaysOwed…`.
