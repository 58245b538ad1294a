# The follower fell behind while shards moved

**Found by** an independent tester, during `cluster retire`.

**How it showed.** The folder lacked 3.3 to 4.9 s of a story that did not move.

**Cause.** One moving shard spoiled the answer for all 512 with the same homes. The follower then asked for each in turn, in each of five passes.

**Fix.** After such a failure one poll answers for each shard. [The folder's moment](../../decisions/late-stories.md) is kept for each shard that is left behind.

**Tests.** `FollowerRoundsTest.whileShardsMoveInTurn…`.
