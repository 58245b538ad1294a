# A sleep stood for two nodes hanging up

**Found by** an independent tester, by reading.

**How it showed.** No failure is on record.

**Cause.** It slept for 5 s, which is as long as a node itself waits.

**Fix.** It waits until they have closed their connections.

**Test.** `WholeSearchTest`.
