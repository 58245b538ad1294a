# A removed user who returned first got back in

**How it showed.** Ben was added after the backup, and removed again. No laptop had the removal. If his laptop came before the restored story had changed, it returned the list that added him, and he read all later words.
So it was with a promotion that had been taken back.

**Cause.** The node took a returned list for the latest one, unless the story had changed.

**Fix.** [Access from before a loss grants nothing](../../decisions/access-from-before-a-loss.md). The story is closed, and `quillhouse confirm` proposes only what both the backup's list and the returned one give.

**Tests.** `AccessAfterLossTest.oneWhoWasAddedAndRemoved…` and `aColleagueWhoMissedARemovalAndADemotion…` replace two that were expected to fail.
