# Twelve milliseconds for a third vote

[third-vote-floor.patch](third-vote-floor.patch) has a node with 50 saves a second or more wait at least 12 ms before it asks for pledges.
It is not applied, because a fault test fails with it.

A floor of 12 ms took the desk from 14.1 cores to 12.5, in [one noisy run](../decisions/many-nodes.md). The patch passes 300 seeds of the simulator.
But in `StandInTest.aRackThatLosesPacketsIsStoodInForWithoutABreak` a reader then waits 439 ms, where under 200 are allowed. Without the patch that test passes.

The cause is not known. Ten milliseconds cannot explain the wait by themselves, so other packets are probably lost, and show a gap in standing in.
Run that scene on more seeds without the patch first. Then time `failover` with a slow disk.
