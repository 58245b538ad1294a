# A test needed readers to be waiting by luck

**Found by** an independent tester, by reading.

**How it showed.** No failure is on record.

**Cause.** Over 10 of 150 requests had to be still under way after a fetch.

**Fix.** The node's thread for long stories is held still.

**Test.** `SignedWordsFirstTest`.
