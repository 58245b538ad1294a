# A standby that fell silent first slows a failover

**Found by** a second reader of the tests, who asked what the longer wait for a silent standby costs.

**How it showed.** On a held clock, a tab's standby fell silent, and its node about 9 s later. The tab took up to 6.1 s to reach the third rack, and over five seconds in 5 of 612 scenes. It loses nothing, and was not tried on real nodes.

**Cause,** by reading. The standby is found dead just as the node fails, and the next dial then waits for that tab's turn, which is up to 6 s.

**Fix.** None was tried. The Java laptop has the same turns, and its test passes with the one that its seed draws.

**Test.** `standby.test.ts`, "its standby fell silent first", is expected to fail.
