# An old refusal stopped an erasure

**Found by** an independent tester, who attacked the refusal that [a node that is behind](../../decisions/who-is-behind.md) sends. Any retryable refusal did the same.

**How it showed.** An admin's open laptop, whose keys had once been refused for now, kept its copy of a story that was then purged, and said nothing.

**Cause.** A retryable refusal followed by a denial means that the story only waits for an admin. The laptop remembered the refusal for as long as the subscription lasted, and read the purge's denial so.

**Fix.** A denial that says to erase is never a wait, in Java and in the browser. One that does not may still be worded as a wait after an old refusal. Laptops of 0.4.0 keep the bug.

**Tests.** `DamagedStoryFileTest.anEarlierRefusalForNowDoesNotStopThatErasure`. The browser's line has no test of its own.
