# A test demanded two pushes that the feed could reorder

**Found by** an independent tester, by reading.

**How it showed.** No failure is on record.

**Cause.** The feed may list an update before its release, which the deliverer then left out.

**Fix.** The product now [pushes the earlier revision first](../wire-scripts-and-backups/a-takeover-pushed-a-revision-that-was-left-out.md).

**Test.** `DeliveryTest.aDeadCustomerDelaysNobody…`.
