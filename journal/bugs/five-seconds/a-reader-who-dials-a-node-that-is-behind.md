# A new reader stayed on a node that is behind

**Found by** the engineer who made [such a node send its laptops away](../../decisions/who-is-behind.md), when a test's laptops ignored that for three seconds.

**How it shows.** A reader on a node that is seconds behind its peers sees keys late until 10 s after its welcome, though it has been told to go elsewhere. Nothing is lost.

**Cause.** A laptop gives an overloaded node 10 s. `Elsewhere` only dates the wait back to the welcome, so it moves at once only a laptop that has been there that long. A refusal ends the patience, but a reader has offered nothing to refuse.

**Fix.** For 1.5 s after it has sent a laptop away, the node tells it that it is not busy, unless the laptop has offered keys. A reader has no use for a gap, and neither client changes.

**Test.** `NodeThatFallsBehindTest.aReaderWhoHasJustComeLeavesWhenTold`. It was not tried on real processes.
