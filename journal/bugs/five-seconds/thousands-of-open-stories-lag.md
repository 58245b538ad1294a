# A Java laptop with thousands of open stories sees changes late (open)

**Found by** the author of [the fix for an idle robot](an-idle-robot-used-up-its-rate-limit.md).

**How it showed.** From about 2,900 open stories, a change takes over five seconds.

**Cause.** A connection carries 1,024 stories. The rest take turns, at most 384 a second.

**Fix.** None was tried. It needs a second connection, or a cheaper way to ask which have changed.

**Test.** `ManyOpenStoriesTest.aRobotWithThousandsOfStories…` is expected to fail.
