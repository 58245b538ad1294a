# One bad story cost the whole backup

**Found by** independent testers, twice, by two different causes.

**How it showed.** `backup` exited with 0, and `restore` then refused the whole file.

**Cause.** A backup copied bytes unread, and the first story that did not decode ended a restore, or a follower's merge. One that no node would give ended the backup.

**Fix.** Both commands use `StoryOnDisk`. A bad story keeps its bytes and gains a last batch that never decodes, so it needs no new state: nodes already answer 503
for such a story, `status` reports it, and `cluster recover` gives it up. A damaged copy of a list is made anew from its story, and stays damaged if that is too.
A backup now builds every story that is larger than a page, as a restore does. `archive` refuses a damaged story, since its embargo cannot be known.

**Tests.** `DamagedBackupTest`, `BackupRunTest.aStoryThatIsDamagedOrNeverComes…` and `FollowedFolderTest.aStoryWhoseLaterEditsDoNotApply…`.
