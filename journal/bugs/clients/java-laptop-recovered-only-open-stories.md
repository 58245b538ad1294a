# A Java laptop brought lost words back only in stories that were opened again

**How it showed.** After a restore, a story that the robot had finished with stayed without its words.

**Cause.** Only a browser noticed that its token was from another cluster.

**Fix.** The folder records which cluster was at the first server's address. Under another,
`RestoreCheck` has every story loaded, 16 at a time, until the user's words in it are saved.

**Test.** `RecoveryTest.aStoryThatNobodyOpensAgainGetsItsWordsBack`.

**Cost.** One empty file for each address. The first start after a restore reads the whole folder.

**Since then.** This took any new cluster at the address for a restore. The
[fix for that](another-desk-was-sent-every-story.md) records the cluster for each story instead.
So a restore at a new address is noticed too (`RecoveryTest.aRestoreAtANewAddressGetsHerWordsBackToo`).
