# A list's count was one below its rows

**Found by** an independent tester of the fix for members' lists.

**How it showed.** While access lists changed, 5 of 7,967 whole lists had one row more than their `count`. None of 1,861 did in calm.

**Cause.** We staged two, and cannot tell which the tester met.

- `Lookup` read a story's access list from the disk once for the rows, and again for the count.
- The row of a story that had changed again came from the indexer's last reading, and its count from the index. Those could differ in access, state or date.

**Fix.** An answer asks once whether a story is listed, and counts it from where its row comes.

**Tests.** `StalledIndexerTest.aCountAgreesWithItsRows…` and the three after it failed before. We did not reproduce it on real nodes.

**Cost.** A count reads the access list of each match that is being typed in. Not measured.
