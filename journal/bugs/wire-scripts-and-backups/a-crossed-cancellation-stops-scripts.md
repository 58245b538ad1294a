# One dead home stopped a story's scripts, once a write had crossed its cancellation

**Found by** an audit, by reading.

**How it showed.** With one home dead, a guest's PUT and a key reached the other two in opposite orders. That PUT was never decided, so every later write to the story waited until the shard had three homes again.

**Cause.** Each home objected to the other's content, and both dropped theirs. Only a pledge could then decide the step, and the dead home might have pledged either content.

**Fix.** [A vote for a write is tentative](../../decisions/tentative-votes.md), so the home that has the write can pledge the cancellation instead.

**Tests.** `LateWriteTest.aWriteThatCrossesItsCancellationIsDecidedByTwoHomes` and `aPutThatAKeyHasCrossedIsCancelledWhileAHomeIsDead` fail without it. `noHomePledgesAWriteThatAnotherMayYetCancel` fails if tentative votes lead to a pledge.
`aWriteThatCrossesItsCancellationIsDecidedThoughItsHomeHasRestarted` shows what is left, and is expected to fail.
