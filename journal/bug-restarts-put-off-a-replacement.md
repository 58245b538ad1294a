# Restarts of a ZooKeeper host put off a dead node's replacement for ever

**How it showed.** The independent check saw a replacement take 72 s with `--replace-after 20s`. We then
killed one of four nodes, a ZooKeeper host, with a wait of 40 s, and restarted a second host every
30 s. After 211 s no shard had moved, so the dead node's stories still had two copies.

**Cause.** A node that has just joined stands in for nobody for one whole wait, or the first node back
after a shutdown would take all that its rack holds. That wait began again with each ZooKeeper session.

**Fix.** `Absences` adds up, over sessions, how long a node has been out of reach while this one was
in the cluster. Once that is a whole wait, this node may stand in for it. The same scene now ends
with every shard copied after 60 s. A restart of the node that would stand in still begins its wait again.

**Test.** `ShardMoverTest.sessionsThatKeepBreakingDoNotPutOffAReplacement`, and two beside it for what
must still wait. The scene with real processes was run by hand, once before the fix and once after.

**Cost.** None.

**What is left.** `RestartingStandInTest.aStandInThatKeepsRestartingReplacesADeadNode` is expected to fail.
With a wait of 60 s, a stand-in that restarts every 45 s asks for no shard in 15 minutes. It is a unit test that
makes a new `Absences` and `ShardMover` for each start, as `Membership` does, so a fix there must change it too.
