# A customer fetched items as its desk was dropped, and never got their kills

**How it showed.** An independent tester changed 100 customers at once. Of 283 items that were fetched, 67 had no kill.

**Cause.** The old purchase's end was dated before the change had waited for its ledger.

**Fix.** The purchase stays open, and a second entry dates its end once every node goes by the new one: see [the decision](../../decisions/fenced-purchases.md).

**Test.** `DeliveryTest.aDroppedDeskEndsOnlyAfter…`.
