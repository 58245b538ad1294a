# `archive` gave up on nodes that were waiting on purpose

**Who found it.** The suite, at a load average near 290.

**How it showed.** With one of three nodes dead, `ArchiveTest.bannedWordsAreForAdminsOnly…` got "nodes in two racks did not confirm it". Neither living node had answered in time.

**Cause.** While any node is silent, the one that takes an order holds its answer for 3 s, so that the silent one can no longer act on older news.
The command gave it the 5 s of a plain question, which left 2 s for all the work. `revoke` had the same fault.
The nodes' logs were not kept, so it is not shown that a longer wait would have saved that run.

**Fix.** An order gets the 10 s that a command's other requests for a quorum have.

**Test.** `AdminClientTest.anOrderMayTakeLongerThanAQuestion`.

**Cost.** A node that freezes after the command has been told the time holds it up for 10 s, where it was 5.
