# `restore` repeated an archiving from a rehearsal

**Found by** an independent tester.

**How it showed.** An `archive` that was practised on a trial restore closed the real story.

**Cause.** Every restored cluster counted as real until the next backup.

**Fix.** Only the archivings of the cluster that made the backup, and of `--old-dir`, are repeated. For any other, `restore` stops and asks.
A flag at the time of the rehearsal was the alternative, but whoever forgot it would get the old bug.

**Test.** `SecondRestoreTest.unlessItIsNamed…`.
