# A former home kept its copy after three nodes died together

A node that left a shard two moves ago now needs only the three homes to witness a placement.

**Found by** the simulator, in seed 93005661, which is one of 11,000 new ones.

**How it showed.** A minute after every fault was healed, that node still stored the shard. Three nodes had died within 2.3 s. Nothing was lost.

**The cause.** A node hands a shard over only once its placement is witnessed (R18). Both its witnesses were dead, so it needed the three homes and the last replaced home, which was the third dead node.
The trace shows the three homes' answers, and no handover of that shard after them.

**The fix.** The replaced home is asked because a snapshot of this node could answer a read together with it, under the last placement. A node that was no home under that placement could not.
Needing no witness at all would also have worked. We kept the three homes, since a handover needs them anyway.

**The test** is `WitnessesTest.aHomeThatLeftTwoMovesAgo…`, a staged scene that fails without the fix. `SimulationTest` also demands that the seed passes, though any change of timing makes it another run.
