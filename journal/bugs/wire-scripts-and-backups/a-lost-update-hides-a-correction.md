# A customer that had an item only by a lost update missed its correction

**Found by** the engineer who fixed the same for kills.

**How it showed.** An update moved an item to another desk after the backup. After the restore, that desk's buyer got no correction.

**Cause.** Nothing that is left says who had the update.

**Fix.** We first thought that none was possible, since the restored cluster is the same whether the correction is owed or unbought. But a hold is right in both cases.
Every customer that is not given the correction of an older item now [gets a wordless hold](../../decisions/the-wire-waits-for-an-admin.md) with its revision. That also covers a customer that had the item by a lost record.

**Tests.** `EntitlementTest.aCustomerThatHadAnItemByALostUpdate…` and `…ByALostRecord…` were expected to fail, and demanded the correction. They now demand the hold. `ConfirmTest` has real nodes and a push.
