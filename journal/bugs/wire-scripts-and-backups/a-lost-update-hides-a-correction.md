# A customer that had an item only by a lost update misses its correction (open)

**Found by** the engineer who fixed the same for kills.

**How it showed.** An update moved an item to another desk after the backup. After the restore, that desk's buyer got no correction.

**Cause.** Nothing that is left says who had the update.

**Fix.** None [seems possible](../../decisions/fenced-purchases.md#after-a-loss). The restored cluster is the same whether the correction is owed or unbought.

**Tests.** `EntitlementTest.aCustomerThatHadAnItemByALostUpdate…` is expected to fail.
