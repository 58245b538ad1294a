# A Java laptop did not remember that a cluster had been given its desk's id

**How it showed.** A replacement cluster ran first, and got the old `desk.id` afterwards. From then on, a
laptop that had reached it before showed an empty story after each start, and kept what was typed there for
a desk that no longer existed.

**Cause.** The `.desk` file was written once for each cluster.

**Fix.** It is renamed when the cluster names another desk.

**Test.** `RecoveryTest.aClusterThatIsGivenTheOldDesksIdLateIsRememberedAsThatDesk`.

**Cost.** None. Edits that a Java laptop has not saved when the id changes still wait for the first id.
