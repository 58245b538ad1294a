# An abandoned PUT overtook a later one

Such a PUT now writes its record, which changes the tag. The cost is that it counts among its user's 25,000 writes to the story, and that others must read the tag again.

**How it showed.** An audit of the journal found it. The `put` of 13 timed out, the `put` of 12 said "Unchanged", and the story then said 13.

**The cause.** A PUT that changed nothing wrote nothing, so the earlier request's tag stayed good.

**The test.** `ReplacementTest.oneThatChangesNothingStillShutsOut…`. It replaces a test that demanded the old behaviour.
