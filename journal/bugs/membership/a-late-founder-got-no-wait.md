# A founder that started late was replaced at its first stall

`ChangingClusterTest.nothingMovesHoweverLateAFounderStarts` failed in a run of the suite at a load average of 120.
Over 240 of the late node's shards had moved to its neighbour and back. Nothing was lost.

## The cause

A founder is spared until it first answers a peer. Helix's wait for it may have run out long before that. So if it was then silent
for a second before it had joined Helix, it was replaced at once, whatever `--replace-after` said. That comes from reading, since
we did not have the nodes' logs.

## The fix

Until Helix gives such a founder shards, a neighbour stands in only once it has itself missed it for the whole wait.
It remembers that for one session with ZooKeeper, and a new session begins with a wait of its own.

## The test

`ShardMoverTest.aLateFounderThatStalls…` failed before the fix. `ChangingClusterTest` is unchanged. Its wait is 3 s, so a longer stall still fails it.
