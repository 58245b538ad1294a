# Racing kills can make a story's sign-offs too large to load (open)

**Found by** calculation. Whose is not on record.

**How it showed.** In a test, thirty nodes race for the kill of each item of a full story.

**Cause.** [A kill with a short reason is never refused for room](a-full-story-refused-kills.md), and each node that races for it stores about 400 bytes.

**Fix.** None.

**Test.** `SignOffLimitTest.aFullStoryLoadsThoughThirtyNodesRace…` is expected to fail.
