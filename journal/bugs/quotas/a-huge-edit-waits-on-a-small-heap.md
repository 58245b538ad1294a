# With a heap below the minimum, a huge edit waits or leaves its story too large (open)

**Found by** the author of [the fix for a large log](../replication/large-log-never-loaded.md).

**How it showed.** In the simulator, such an edit stays on its laptop. If three homes each take one at once, the story does not load after a crash.

**Cause.** A node refuses an edit that would take its story past 11/16 of the heap, but never refuses another home.

**Fix.** None.

**Test.** `BigStoriesTest.aHugeEditIsSavedInTheEnd…` and `aStoryLoadsThoughThreeHomes…` are expected to fail.
