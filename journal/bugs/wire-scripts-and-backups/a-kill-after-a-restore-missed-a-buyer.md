# After a restore, a kill missed a customer who had the item

**How it showed.** An independent tester moved an item to that customer's desk after the backup.

**Cause.** No gap was noted for an item that was out, so its surviving revisions were taken for all.

**Fix.** The first hold or kill of any item from before a loss notes the gap, and goes to every customer. They then see its slug, headline and reason, bought or not.

**Test.** `EntitlementTest.afterARestoreEverybody…`.
