# A repeated PUT was made twice

**Found by** two independent testers.

**How it showed.** A `put` filled a new story, its answer was lost, an editor deleted the report, and the repeat wrote it again.

**Cause.** The node filled an empty text before it looked for a repeat.

**Fix.** It looks for a repeat first, and never fills a text twice for one request.

**Test.** `ReplacementTest.aRepeatDoesNotFill…`.
