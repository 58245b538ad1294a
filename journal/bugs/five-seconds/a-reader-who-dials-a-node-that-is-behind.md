# Open: a new reader stays on a node that is behind

**Found by** the engineer who made [such a node send its laptops away](../../decisions/who-is-behind.md), when a test's laptops ignored that for three seconds.

**How it shows.** A reader on a node that is seconds behind its peers sees keys late until 10 s after its welcome, though it has been told to go elsewhere. Nothing is lost.

**Cause.** A laptop gives an overloaded node 10 s. `Elsewhere` only dates the wait back to the welcome, so it moves at once only a laptop that has been there that long. A refusal ends the patience, but a reader has offered nothing to refuse.

**What to try.** The node could turn a `Hello` down while it is behind, but a laptop that may use no other node would then get nothing. A new flag in `Elsewhere` would be exact, and needs a change to both clients. We had no time for either.

**Tests.** `NodeThatFallsBehindTest.aReaderWhoHasJustComeLeavesWhenTold`, which is expected to fail.
