# A purge passed over an idle store that had only the feed's log

**Found by** an independent tester, by reading. It was not shown on six real nodes.

**How it would show.** `restore` writes stores into the operator's folder, and the nodes run from copies. `purge` named only the idle stores that had the story. Another triple's could keep its headline in the feed's log, and the command exited with 0.

**Fix.** It names every idle store that has any story, as the manual already said.

**Test.** `PurgeTest.aPurgeWaitsForACorrectionAndNamesAnIdleStoreInItsOwnFolder`.
