# A restarted node waited for a dead host only after it had caught up

**Who found it.** A search for tests that fail by chance.

**How it showed.** On busy cores, `EmptyMemberTest` missed its 15 s by 27 ms.

**Cause.** Most of those 15 s are waits in a row. The emptied node catches up for 1 s, pauses, and loads ZooKeeper. Only then did it begin to wait 3 s for the dead host, which had been silent all along.
After the election, the dead node's session has 4 s, Helix waits 3 s, and the shards move in 2 s.

**Fix.** The wait for a host that gives no answer counts from the node's start. The wait for one that is starting its member is as it was, and so are the conditions for voting.

| Seconds after the node was ready, side by side on busy cores | Before | After |
| --- | --- | --- |
| It has joined | 7.4, 7.8, 8.3 | 4.9, 5.1, 5.2, 6.6 |
| The dead node is replaced | 14.2, 14.5, 16.1 | 12.7, 12.8, 12.9, 13.8 |

**Test.** `EmptyMemberTest`, unchanged. It fails without the fix only on a busy machine. `RejoinPolicyTest` says which hosts count as silent.

**Cost.** Suppose that an emptied host and a sound one start together. The sound one now has 3 s to answer before the empty member [may vote without it](an-empty-member-kept-a-dead-node.md). It had nearly 6, and more after a long catching up.

**What is left.** The margin is about 2 s. With two other clusters on the same seven cores, `status` showed the replacement only after 14.9 to 18.6 s, so the test can still fail on starved processors.
