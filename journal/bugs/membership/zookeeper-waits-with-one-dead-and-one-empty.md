# No node is replaced with one member of ZooKeeper dead, one empty and one behind (open)

**Found by** the author of [the fix for an empty member](an-empty-member-kept-a-dead-node.md), which leaves this case.

**How it showed.** Stories save, but no shard moves until the dead host is started or retired.

**Cause.** The empty member votes only if the other has every write that any node has seen.

**Fix.** None. [Letting the two elect](../../decisions/waits-that-remain.md#not-forced) could give one number to rival placements.

**Test.** `BadDisksTest.aWipedMemberDoesNotHelp…` and `RejoinPolicyTest` demand the wait. None is expected to fail.
