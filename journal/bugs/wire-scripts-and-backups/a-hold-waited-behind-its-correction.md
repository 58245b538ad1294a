# A hold waited behind delayed words if a correction followed it

**Found by** an independent tester.

**How it showed.** With the records' homes down, an update, a hold and a correction were signed off. Nothing was pushed.

**Cause.** Only the last revisions were looked at for one that could be posted.

**Fix.** A permit names the first later revision that can be.

**Tests.** `PushPermitsTest.wordsThatCannotBePermittedGiveWayToAHoldThat…`.
