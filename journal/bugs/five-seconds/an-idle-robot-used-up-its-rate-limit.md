# An idle robot used up its own rate limit

**How it showed.** A Java laptop with 1,300 open stories was refused after 106 s, and its stories then
stayed old.

**Cause.** A connection carries 1,024 stories, and `SubscriptionRotation` swapped in the rest at 512 a
second. That weighs 1,081,000, and a user is allowed 1,000,000.

**Fix.** It swaps only as many as give each story a turn in three seconds, and at most 384 a second.

**Test.** `ManyOpenStoriesTest.anIdleRobotDoesNotUseUpItsOwnRateLimit`.

**Cost.** Stories beyond the 1,024th are up to three seconds old, where a few hundred were one second old.

**Still open.** From about 2,900 open stories a round takes over five seconds.
`aRobotWithThousandsOfStoriesSeesEachKeyWithinFiveSeconds` is expected to fail. It needs a second
connection for stories, or a cheaper way to ask which have changed. Neither was tried.
