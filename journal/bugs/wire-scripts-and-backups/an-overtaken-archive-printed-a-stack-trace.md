# An `archive` that its repeat overtook ended with a stack trace

**Found by** an independent tester, who paused the command while it wrote its record in `archivings`.

**How it showed.** The repeat succeeded. The first then exited with 1 and a complaint about a backup, though the archiving was complete.

**Cause.** A record is written as a backup is, which refuses to replace one that began later.

**Fix.** The later record is of the same successor, so the command leaves it there and goes on.

**Test.** `BackupFileTest.anArchivingWhoseRepeat…`.
