# A purge took an update for a correction

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** An update from the successor, on another desk, let `purge` succeed. The customer who had the name got nothing.

**Cause.** The guard asked only where an item's last words came from. An update reaches only those who buy it.

**Fix.** All words that went out since the item's last correction count as standing.

**Test.** `PurgeTest.aPurgeWaitsForACorrectionAndNamesAnIdleStoreInItsOwnFolder`.
