# Receipts that had been checked went on filling a node

**Found by** an independent tester, with 50 laptops in a story of 4,000 authors, on three unchanged nodes of 0.4.0.

**How it showed.** After a restore the first laptops came back, and the others were refused for as long as those kept the story open.

**Cause.** The node counted 640 bytes for each receipt until the subscription ended, though it needs them only until its check has.

**Fix.** A return that is done forgets its receipts and gives their memory back. A return that waits for another author's steps still keeps them.

**Test.** `RestoreIsAMergeTest.aNodeKeepsNoReceiptsOnceItHasCheckedThem`.
