# A member's list lacked a story, or counted it twice

**How it showed.** An independent tester saw it once in a fault run's record, and then restricted and opened twelve stories in turn. Of their member's 1,352 lists that were not `partial`, about 600 had 8 to 11 rows, or a count of 8 to 15.

**The cause.** Her list was the sum of the shared answer about open stories and her own about restricted ones. A story could fall between them in three ways:

- The open answer dropped it at once, by the list on the disk. The index did not yet name her as its reader.
- The answers were of different moments, so it could be in both or in neither.
- One answer read its rows, readers and counts from different states of the index. We found this one by reading.

**The fix.** An answer reads one snapshot of the index. It carries a digest of its restricted matches and their lists for each shard, and names the readers of what the disk made it drop.
If the digests differ, or she is named, she asks one question about all that she may read ([the options](../../decisions/desks.md#restricted-matches)). No user is given the digests or the names.

**The cost.** Each question walks its restricted matches once more, and a member's list can take a third question. The index and the nodes' search messages have new fields, in formats that this release changes anyway.
The tester's script, on three nodes and four shared cores, ran for 30 s each time. We did not measure a large index.

| | Lists | Partial | p50, ms | p99, ms | Any wrong |
| --- | --- | --- | --- | --- | --- |
| Before | 2,356 | 0 | 19 | 159 | Yes |
| After | 2,374 | 0 | 16 | 169 | No |

**The tests.** `MembersListTest` failed before. `RestrictedMatchesTest` stages the two answers, and `StalledIndexerTest` checks the digest. No test stages a refresh inside one answer.
