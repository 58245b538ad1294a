# A former home keeps its copy after three nodes die together

This is still open. The shard has three homes in sync, and the run shows no loss or wrong answer up to its failure.

**Found by** the simulator, in seed 93005661, which is one of 11,000 new ones.

**How it shows.** A minute after every fault was healed, a node that left a shard two moves ago still stores it. Three nodes had died within 2.3 s.

**The cause** is unconfirmed. We think that a pair of its witnesses is dead, and so is the replaced home, which would have to stand in.

**The fix that we did not try.** Such a node claims nothing, so it may not need that witness.

**The test** is `SimulationTest.aFormerHomeDeletesItsCopyThoughThreeNodesDiedTogether`, which runs that seed and is expected to fail.
Any change to the protocol's messages or timers makes the seed another run, so its passing would not by itself show a fix.
