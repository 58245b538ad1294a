# A colleague's laptop readmitted a removed user

**How it showed.** Otto was added after the backup, and removed again. Ben was a member throughout, and his laptop had missed the removal. It returned the list that added Otto, even into a story that had changed, and Otto read the new words.

**Cause.** The node distrusted a returned list only if it gave more to the user who returned it.

**Fix.** [Access from before a loss grants nothing](../../decisions/access-from-before-a-loss.md), whoever returns it. A list that only adds people changes nothing once an admin has confirmed.

**Tests.** `AccessAfterLossTest.aColleagueWhoMissedARemovalAndADemotion…` replaces one that was expected to fail.
