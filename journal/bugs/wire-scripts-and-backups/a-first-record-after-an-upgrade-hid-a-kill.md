# After an upgrade from 0.1.0, a customer's first record hid a kill

**Found by** an independent tester.

**How it showed.** The record was made before its next poll. It then missed the kill of an item that it had read under 0.1.0.

**Cause.** Having had everything is known by a mark, which 0.1.0 never wrote.

**Fix.** Anybody may have had words from that release, so their corrections, holds and kills go to all. The cost: so do later customers get those.
If a restore loses the mark, the customer still gets only holds and kills, as [with a lost update](../../decisions/fenced-purchases.md#after-a-loss).

**Tests.** `EarlierSignOffsTest.aCustomerWithAnyPurchase…`.
