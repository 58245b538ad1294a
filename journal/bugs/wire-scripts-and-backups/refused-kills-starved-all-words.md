# A kill that a customer did not take stopped all its words

**Found by** an independent tester of the new deliverer, on real processes.

**How it showed.** One kill got 503 with `Retry-After: 5`, or 24 got 404. A new release was not tried in 40 s.

**Cause.** Holds and kills always went first, however often they had failed.

**Fix.** Only a first attempt does. Retries take turns with words, and the longest due goes first. `Retry-After` delays other items only while the customer takes none.

**Test.** `OutboxTest.aKillThatIsAlwaysToBeTriedLater…`.
