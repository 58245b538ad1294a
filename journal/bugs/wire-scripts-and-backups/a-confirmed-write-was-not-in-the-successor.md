# A confirmed write was not in the successor

**Found by** an independent tester, on real processes. The manual had listed it as a limit.

**How it showed.** A node was cut off as it passed on a PATCH, and the story was archived. After the heal the PATCH got 200, and only the old story had it. An embargo was lost in the same way, so a customer got the words at once.

**Cause.** Only the node that was asked looked for an archiving, and only before it took the edit. The homes voted for whatever a node forwarded.

**Fix.** R23. A home that knows of the archiving refuses the edit, as an offer and as bytes. No route answers a write with success once its node has the order. [The decision](../../decisions/the-homes-close-an-archived-story.md) has the options.

**Test.** `SimulationTest.nothingLandsAfterAKeyThirtySecondsOrAnArchiving`.
