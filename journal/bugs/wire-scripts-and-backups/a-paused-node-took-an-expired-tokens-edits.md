# A paused node took an expired token's edits

A laptop's session now compares its token's expiry with the time of day at each request but `Hello`, which brings a token of its own. It used to compare them only on its tick.

**How it showed.** In seed 6102 of [the independent check](../../runs/promise-checks.md), eight connections each offered an edit to a paused node, a second after their token had expired. Three were saved, which broke promise 16.

**The cause.** A session's next tick is counted in the node's ticks, and those stop in a pause. So it can be ten ticks away when the node wakes, and the socket is read first.
An offer that had to wait for news of revocations was safe, since the tick that releases it looks at the expiry first. Our first guess, a stale reading of the clock, was wrong.

**The cost.** One more reading of the clock for each request, which we did not measure. An edit that was sent in time but read too late is turned down too. Its laptop keeps it, and sends it with the next token.
If that token was already waiting behind the edit, the laptop dials again and its user sees nothing.

**What is left.** A connection that sends nothing still ends on its tick, so it can hear others' edits for up to a second after its node wakes.

**The test.** `ExpiredTokenTest.aLateEditIsSavedOnlyAfterARenewal` failed first, with the shortest of its three pauses. The fix is later than the build that the check ran.
