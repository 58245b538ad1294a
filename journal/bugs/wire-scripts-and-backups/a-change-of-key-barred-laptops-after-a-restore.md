# After a change of key, a restore barred sound laptops

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** The cluster's key was replaced as the manual says, and the cluster was later restored from a backup. A laptop that had the story from before the change was told that the desk had other edits. Nothing that its user typed there was ever saved again.

**Cause.** A receipt names its cluster and not its key. The node took any receipt that did not fit for proof of other content, and one under a dropped key fits nothing.

**Fix.** A false receipt only proves nothing. The node then fetches that author's steps and compares them with its own (`CopyComparison`), so the verdict needs no key. It costs such a laptop one upload of the story after a restore.

**What was not done.** Putting the key's id into the tag would have changed the laptops' storage, and left the receipts that they already have as doubtful as before. Keeping dropped keys would not have covered a key that was made after the backup.

**Test.** `RestoreIsAMergeTest.receiptsOfAKeyThatTheBackupLacksDoNotBarASoundCopy`. The older test of a copy that does differ passes unchanged. One browser test took a false receipt alone for a differing copy. It now demands that the receipt is shown, that the steps are fetched, and that none is saved.
