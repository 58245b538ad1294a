# A cut-off node went by an old purchase

**How it showed.** Two independent testers cut a cluster in two. After `customer set`, the other side listed what was not bought, and skipped for good what was. `customer list` printed the old record.

**Cause.** A node trusted its copy of the records until it heard of a change.

**Fix.** A request reads the records from their homes. If it cannot, it gives only holds and kills, and `customer list` fails: see [the decision](../../decisions/fenced-purchases.md).

**Test.** `EntitlementTest.recordsThatMayBeOld…` and `DeliveryWithoutATripleTest`.
