# `restore` guessed which earlier clusters were real

**Found by** an independent tester, in two ways.

**How it showed.** An `archive` that was practised on a trial restore closed the real story. And after a rehearsal, a restore into a new folder with the old one's name left a banned story open, with no warning.

**Cause.** Clusters were known by their folders' paths, and every restored one counted as real until the next backup.

**Fix.** They are known by their ids, and each that is not found is named. Only the archivings of the cluster that made the backup, and of `--old-dir`, are repeated.
For any other, `restore` stops and asks. A flag at the time of the rehearsal was the alternative, but whoever forgot it would get the old bug.

**Tests.** `SecondRestoreTest.unlessItIsNamed…` and `aClusterIsMissedThough…`.
