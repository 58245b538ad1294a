# A cluster's first customer record did not bind nodes beyond a cut

**Found by** the author of the fix for later records.

**How it showed.** `customer set` succeeded with a triple out of reach, which would have gone on giving that customer everything.

**Cause.** A node that had heard of no record took that for certain.

**Fix.** [Two homes of every shard hear first](../../decisions/fenced-purchases.md#the-first-record).

**Test.** `DeliveryWithoutATripleTest.theFirstRecord…`.
