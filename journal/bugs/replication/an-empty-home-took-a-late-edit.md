# An empty home took a late edit from its one source

**Found by** an independent tester, with new seeds of `simulate --writes`.

**How it showed.** One home alone had an edit that had come after an archiving. A second lost its disk while the third was down. It copied the edit, which was then saved in the old story.

**Cause.** Only a source that lacks a step shows a copying home that it may refuse it, and that source had not yet answered.

**Fix.** The home puts such a step off until two sources have reported. It also gives an opening that it copies no time of its own.

**Tests.** `LateWriteTest.anEmptyHomeTakesNoLateKeyWhileTheThirdIsDown`, and seed 226 of `simulate --writes`.
