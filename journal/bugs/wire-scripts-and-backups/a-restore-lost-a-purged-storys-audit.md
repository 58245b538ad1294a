# A restore lost the audit of a story that was purged since the backup

**Found by** an independent tester.

**How it showed.** After such a restore, `audit` did not say who had changed or shared the story.

**Cause.** Those lines come from the story's edits. `purge` saves them apart first, but the backup was older than that, and the restore repeated only the erasing.

**Fix.** The restore works the lines out from the backup's copy of the story before it drops that (`PurgedAudits`). Changes since the backup are in no audit, as laptops cannot return them to a purged story.

**Test.** `PurgeTest.aRestoreThatRepeatsAPurgeKeepsTheStorysAudit`.
