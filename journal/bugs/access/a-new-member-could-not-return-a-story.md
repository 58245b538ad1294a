# A new member could not return a restricted story

**Found by** an independent tester, who added a reporter to a story after the backup.

**How it showed.** The restored cluster denied her the story. Her laptop had the newer list and a day's words, with receipts, and returned neither.

**Cause.** The old list turned her away before she could show a receipt.

**Fix.** If a denied laptop names access records that the cluster lacks, the node first fetches those, against receipts, and then judges again. It sends her nothing else.
She could hold back a later record that removed her, until any other member's laptop returns it. She had been able to read all that the backup has.

**Tests.** `RestoredRestrictionTest.oneWhoWasAddedSince…`.
