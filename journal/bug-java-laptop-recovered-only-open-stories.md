# A Java laptop brought lost words back only in stories that were opened again

**How it showed.** After a restore, a story that the robot had finished with stayed without its words.

**Cause.** Only a browser noticed that its token was from another cluster.

**Fix.** The folder records which cluster was at the first server's address. Under another,
`RestoreCheck` has every story loaded, 16 at a time, until the user's words in it are saved.

**Test.** `RecoveryTest.aStoryThatNobodyOpensAgainGetsItsWordsBack`.

**Cost.** One empty file for each address. The first start after a restore reads the whole folder.

**Still open.** Neither client can tell a restore from an unrelated cluster at the same address, and
sends that its stories too (`restored-cluster.test.ts`). A backup would have to carry a name for the
desk, which tokens then repeat. At another address nothing is sent unasked, so that a folder which
is moved from a rehearsal to the real desk publishes nothing.
`RestoreAtNewAddressTest` shows that the folder picks no story to check there, and is expected to fail.
