# An archived story waited for `confirm` for ever

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** After a restore, an admin's ninjs request for a restricted, archived story got 503 for good, while `confirm` said that nothing waited.

**Cause.** The export waits until a closed story's list is confirmed, and `confirm` passes over archived stories.

**Fix.** Such a story is exported with the list that is true of it, which admits admins alone.

**Test.** `ClosedStoriesTest.afterARestoreMembersWaitOutsidersLearnNothingAndItemsCanStillBeKilled`.
