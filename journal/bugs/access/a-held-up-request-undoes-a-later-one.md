# A held-up request with no tag could undo a later grant or desk

**Found by** a review of the rule that such a request may only tighten. We then staged it.

**How it showed.** A proxy holds a removal from a list, and keeps its connection open. It is let go after a later grant, and undoes that. A PATCH of `desk` does the same.

**Cause.** It has the same bytes as a new request, which must work.

**Fix.** With no tag, a request may [only fill what was never written](../../decisions/every-write-counts.md). That breaks programs which follow the manual of 0.3.0, and nothing gentler works. It also keeps a held-up PUT out of a text that was emptied.

**Tests.** `RestrictedStoryTest.aRemovalWithNoTag…` and `aPatchWithNoTag…`, which were expected failures, and `ReplacementTest.aHeldUpFirstPut…`.
