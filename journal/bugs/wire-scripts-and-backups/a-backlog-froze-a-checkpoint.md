# A backlog froze a customer's saved place

**Found by** an independent tester, from the code.

**How it showed.** A fault run on overloaded cores restarted the deliverers four times, and ended with 28 last revisions not pushed yet. We took this for its cause, but did not trace it.

**Cause.** No place was saved while a customer was owed over eight revisions. Each successor began from the old place, and saved a claim even for revisions that it then left out.

**Fix.** The place moves page by page, as far as at most eight are owed before it. No claim is saved for a revision that is left out.

**Test.** `OutboxTest.aCheckpointMovesOn…`.
