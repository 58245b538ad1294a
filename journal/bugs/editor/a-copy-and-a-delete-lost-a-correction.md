# A copy and a delete lost a correction

**Found by** an independent tester of 0.4.0.

**How it showed.** Ana corrected a figure offline. Ed copied that paragraph to the top. Her correction arrived, and some seconds later he deleted the original. No card opened.

**Cause.** He had received her change, so his delete was not unaware of it.

**Fix.** [A delete of whole sentences looks for a pasted copy of an earlier wording](../../decisions/copies-that-lack-a-change.md), and claims the changes since as unseen.

**Tests.** `stale-copies.test.ts`, and the last in `crossed-decisions.test.ts`.
