# A restarted node served no customer while the records' homes were down

**How it showed.** An independent tester got 503 there for a customer's poll and for a release, in a story whose own homes were up.

**Cause.** The copy of the records and the topics was only in memory.

**Fix.** It is kept in the node's data folder too.

**Test.** `DeliveryWithoutATripleTest`.
