# Restarts of a ZooKeeper host put off a dead node's replacement for ever

**How it showed.** The independent check saw a replacement take 72 s with `--replace-after 20s`. We then
killed one of four nodes, a ZooKeeper host, with a wait of 40 s, and restarted a second host every
30 s. After 211 s no shard had moved, so the dead node's stories still had two copies.

**Cause.** A node that has just joined stands in for nobody for one whole wait, or the first node back
after a shutdown would take all that its rack holds. That wait began again with each ZooKeeper session.

**Fix.** `Absences` adds up, over sessions, how long a node has been out of reach while this one was
in the cluster. Once that is a whole wait, this node may stand in for it. The same scene now ends
with every shard copied after 60 s.

**Test.** `ShardMoverTest.sessionsThatKeepBreakingDoNotPutOffAReplacement`, and two beside it for what
must still wait. The scene with real processes was run by hand, once before the fix and once after.

**Cost.** None.

## So did restarts of the stand-in itself

**How it showed.** By reading, and then in a unit test. With a wait of 60 s, a stand-in that restarted every 45 s
asked for no shard in 15 minutes.

**Cause.** The count was in memory. So is the core's own, for which a dead home that may still have been copying
is waited for.

**Fix.** `Absences` keeps its counts in `absences.json`, and the core does not wait again for a node that is long
absent. Neither decides whether a move is safe (R13), and Helix must still have assigned the shard to this node.

**Test.** `RestartingStandInTest.aStandInThatKeepsRestartingReplacesADeadNode`. `LongAbsentNewcomerTest` covers the core's wait.

**Cost.** Up to 16 small writes on each node while another is absent. A restart loses up to a sixteenth of the wait.
If the absent node came and went while this one was down, this one stands in as soon as Helix's own wait is over.
