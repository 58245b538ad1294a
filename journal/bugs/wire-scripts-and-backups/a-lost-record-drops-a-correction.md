# A customer whose record was lost misses a correction (open)

**Found by** an independent tester of our fixes.

**How it showed.** It had dropped a desk, and was set again after the loss. It missed the correction of an item from that desk.

**Cause.** Its earlier purchases went with its record.

**Fix.** None. Counting it as having bought everything would give it unbought words, as [with a lost update](../../decisions/fenced-purchases.md#after-a-loss).

**Tests.** `EntitlementTest.aCustomerThatHadAnItemByALostRecord…` is expected to fail.
