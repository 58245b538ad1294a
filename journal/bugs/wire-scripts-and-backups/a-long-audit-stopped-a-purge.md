# A long audit stopped a purge

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** With 26,252 lines in its audit, `purge` failed at every try, and an admin could still read the story.

**Cause.** The order carried the whole audit, and a body may have 250,000 tokens.

**Fix.** The audit goes first, in pages of 5,000 lines. A failure there leaves no record of a purge for later restores.

**Test.** `PurgeTest.anAuditOfAnyLengthIsKept`.
