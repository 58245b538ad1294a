# A write that crossed its cancellation stops a story's scripts while a home is down (open)

**Found by** an audit, by reading.

**How it showed.** In the simulator, a node crashes in a PUT. The story's later writes wait until all three homes are up.

**Cause.** The write and its cancellation are in dispute, and the dead home may have pledged either.

**Fix.** None. The cure is [the same as for a clone](../replication/clone-waits-for-the-third-home.md), and [a mistake in it would save words twice](../../decisions/waits-that-remain.md#not-forced).

**Tests.** `LateWriteTest.aWriteThatCrosses…` is expected to fail.
