# A backlog of over 2,000 revised items was slow

**Found by** an independent tester.

**How it showed.** After a deliverer's restart, 121 of 2,100 corrections came in 150 s. The tester withdrew the find when a longer run on the same loaded cores got all in 227 s.
The cause below is from reading, and we did not measure what the fix gains.

**Cause.** Each waits 2.5 s for its rival's permit. The deliverer remembered 2,000 items, so each was forgotten before its retry, and waited anew.

**Fix.** An item is kept for as long as any customer is to be tried with it again.

**Tests.** `PushPermitsTest.anItemThatWaitsIsRemembered…`.
