# `restore` missed an archiving when a folder's name was used again

**Found by** an independent tester.

**How it showed.** After a rehearsal, a restore into a new folder with the old one's name left a banned story open, with no warning.

**Cause.** Clusters were known by their folders' paths.

**Fix.** They are known by their ids, and each that is not found is named.

**Test.** `SecondRestoreTest.aClusterIsMissedThough…`.
