# A hold waited behind words that could not be permitted

**Found by** an independent tester of the new deliverer, on real processes.

**How it showed.** With the records' homes down, a hold that followed an update was not pushed in 30 s.

**Cause.** Only an item's first revision is tried, and no words are permitted without the records.

**Fix.** After 5 s such words give way to their hold. That customer is never pushed them, since they cannot follow it. Its feed still lists them.

**Test.** `PushPermitsTest.wordsThatCannotBePermitted…`.
