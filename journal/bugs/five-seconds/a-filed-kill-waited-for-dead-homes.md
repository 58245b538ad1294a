# A kill waited for the dead homes of the feed's log

**Found by** a developer, who timed kills that were sent just before a triple died.

**How it showed.** The editor got 200. If the homes of the log's volume then died, a customer who had not read that far got the kill only when they were back.

**Cause.** Polls find a request only in the log where it was filed.

**Fix.** `KillCopies` names each decided kill a second time, on other homes. A poll reads those copies only for a volume that it cannot read.
[The options](../../decisions/feed-lanes.md#a-kill-that-is-already-filed) has the costs.

**Tests.** `FeedLanesTest.aKillThatWasFiledJustBeforeItsLaneDiedIsListed`, which had been expected to fail, and the two after it.

**A tester of the fix found two gaps**, on nine real nodes. A poll read a volume's copies only as it passed over that volume, so a kill whose own homes were out just then still waited.
Each poll now reads them for the volumes that its cursor names (`alsoIfItsOwnHomesWereOutJustThen`).

**The kill still waited if the copy's homes were down too.** The copy is now on the story's own homes, without which no kill can be listed anyway (`aFiledKillIsListedThoughTheHomesOfItsCopyDieToo`).
A poll that cannot read a volume reads one list from each set of homes, side by side: ten at 30 nodes, where it read one. A copy is not found if its story's shard has moved since.
