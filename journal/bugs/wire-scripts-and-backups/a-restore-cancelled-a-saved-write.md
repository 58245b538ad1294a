# A restore or a rebuild cancelled a write that had been saved

**Found by** an independent tester, on real processes.

**How it showed.** A backup had an import's opening step alone, or the one disk that survived had a PUT's. The restored or rebuilt cluster cancelled the write as abandoned. A laptop that had it, and its user's later sentences, was then refused for good.

**Cause.** Only a write that had taken a turn in another cluster was spared. An import takes no turn, and a rebuild keeps the cluster.

**Fix.** Every opening names its story's last loss. Nobody cancels a write from before a later one: not the homes, the next write or a rival import (R22).

**Tests.** `LateWriteTest.noHomeCancelsAWriteWhoseSecondStepALossHasTaken` and `TurnTakerTest.theNextWriteDoesNotCancelOneThatARebuildMayHaveLost`.
