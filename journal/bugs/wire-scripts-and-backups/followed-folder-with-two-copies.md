# A followed folder could not be restored after an archiving

**Found by** an independent tester, who archived a story of over 16 KB during the follower's first copy.

**How it showed.** The follower said "caught up". `restore` refused the whole folder with "an edit of X does not
apply", and the follower exited at its next merge.

**Cause.** A story that is archived during a backup is copied again, so the first part had it twice. `MergedParts` applied the
later edits to each copy, and the older one lacked what they built on.

**Fix.** The reader counts a story's copies first, and continues only the last. Nothing that is written has changed, so
0.2.0's folders in this state restore whole. It costs one more pass over the first part in each restore and merge.

**Test.** `FollowedFolderTest.laterEditsContinueTheLastOfTwoCopies`.
