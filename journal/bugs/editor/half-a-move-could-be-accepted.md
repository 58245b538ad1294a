# Half of a move could be accepted

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** If a colleague corrected a paragraph whose move was suggested, or its destination, the other half could still be accepted. If both were, its comment lost its words.

**Cause.** A suggestion had one place, so a move was two.

**Fix.** [A suggestion is one thread](../../decisions/a-suggestion-has-wordings.md) with several parts, which the node makes together or refuses. It also notes which characters were moved.

**Test.** `suggestion-rules.test.ts`, "a move is accepted whole", and `AcceptanceTest`.
