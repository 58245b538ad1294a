# A gap in a followed folder marked finished successors as unfinished

**Found by** an independent tester of our fixes.

**How it showed.** After a restore, a successor answered 503 for good, and its list no longer guarded its sign-offs.

**Cause.** Any gap marked every new archiving as unfinished, which everything else takes to mean that nobody was ever in it.

**Fix.** A follower records an archiving as it is, but only once no successor of its line is late or in a gap. Until then it is among what the printed moment leaves out.

**Tests.** `FollowerRoundsTest.anArchivingIsRecordedOnlyOnce…`.
