# The simulator's oracle missed a clone's step

**Found by** the simulator, at seed 70018035.

**How it showed.** It reported a gap before a clone's steps, though the missing one was saved.

**Cause.** It learnt a clone's steps only from what was sent, and a standby's stream may begin anywhere.

**Fix.** It [takes the earlier steps from that node](../../decisions/simulator.md#seven-seeds-explained).

**Test.** `SimulationTest.aClonesStepsArePublishedWithoutAGap`, though that seed is now another run.
