# After a restore with more shards, the desk forgot that a story was on the wire

`archive` now gives a successor an id that shares its origin's shard for every count of shards, and a
node refuses any other. So a home always has the sign-offs of the stories that it lists.

- **How it showed.** A released story was archived, and the cluster was restored with 1,024 shards in
  place of 16. The successor's row had `wire: []`.
- **Cause.** The id was picked to share the shard at the count of that day, and a row's state on the
  wire is read from the local disk.
- **Test.** `ArchiveTest.aVandalsEditsAreLeftOutAndEverybodyElsesGoOn`.
- **Cost.** A successor's number usually has four digits. One that an earlier build picked keeps its
  id, and so the fault; `archive --again` gives it a new one.
