# A standby that fell silent first slows a failover

**Found by** a second reader of the tests, who asked what the longer wait for a silent standby costs.

**How it showed.** On a held clock, a tab's standby fell silent, and its node about 9 s later. The tab took up to 6.1 s to reach the third rack, and over five seconds in 5 of 612 scenes. It loses nothing, and was not tried on real nodes.

**Cause.** By reading, one timer served for both the pace of dials and the tab's turn to replace a standby, which is up to 6 s.
With that gone, the test still failed. Its node repeats a `Pong`, which no real node does, and the laptop took each repeat for a slow round trip. So the first cause may never have been the one.

**Fix.** In [the state machine](../../decisions/failover-states.md), a laptop that is `LEAVING` waits for no turn. Only the first answer to a ping is a sample.

**Test.** `standby.test.ts`, "its standby fell silent first", which was expected to fail, and a case in `failover-cases.txt`.
