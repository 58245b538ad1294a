# A purge left the words in the operator's own folder

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** After a purge in a restored cluster, `inspect` printed the name from all three stores in the operator's folder.

**Cause.** `restore` writes whole stores there, and the nodes run from copies.

**Fix.** `purge` names each store in its folder that has the story though its node has confirmed, and exits with 1 until it is deleted. It does not delete a data folder itself.

**Test.** `PurgeTest.aPurgeWaitsForACorrectionAndNamesAnIdleStoreInItsOwnFolder`.
