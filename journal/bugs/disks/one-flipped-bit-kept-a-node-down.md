# One flipped bit in the stamp kept a node down

**Found by** an independent tester.

**How it showed.** With one bit of the cluster's id flipped in `stamp.json`, each start exited with 1, and said that the folder held another cluster's data. A bit of the format, the node's name or the number of shards would have done the like.

**Cause.** The stamp was believed if it parsed. The folder's other JSON files had checksums.

**Fix.** It has one too. A stamp that fails it counts as missing, so the store is set aside and the node refills. A stamp of an earlier release has none until the node first starts.

**Tests.** `RocksDiskTest.noFlippedBitOfTheStampIsTakenForAnotherFolder` flips every bit.
