# A lost list was called "words by (access)"

**How it showed.** After a restore without receipt keys, the page said that the desk lacked "words by (access)", and that their writer would bring them back.

**Found by.** An independent tester, after a real restore.

**Cause.** Nodes write access records under that name, and the page listed it with the people whose edits it awaited.

**Fix.** The page says that a change to who may open the story is lacking.

**Test.** `restored-cluster.test.ts`, with a stand-in for the subscription.
