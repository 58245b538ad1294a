# Three damaged stores made an empty desk that called itself whole

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** A restored cluster was copied onto the old cluster's machines with the guide's `cp -r`. Every node set its store aside as
damaged. Then every story was 404, the feed and the list were empty and whole, and `status` passed.

**Causes.**

- The copy replaced `stamp.json`, and left the old cluster's other files. So the check for another cluster's folder passed.
- An empty founder counts as new unless a peer remembers its earlier disk. Here all those memories were lost together.

**Fix.** A new store beside a `damaged-N` records that it has lost a disk, so its shards answer 503 until they are refilled or an operator
recovers them. And each data folder has an empty file that is named for its cluster, which no copy replaces. A node refuses to start
beside another cluster's, and changes nothing. A folder that only earlier builds have used has no such file, and only the first rule covers it.

**Tests.** `CopiedFolderTest.threeHomesThatAllSetTheirStoresAside…` and `DataFolderTest.anotherClustersFolder…`.

**Cost.** If a founder's store is damaged before the cluster's first start, its shards may need `cluster recover`.
