# An old follower cut off a folder's newer parts

**Found by** an independent tester, who ran 0.2.0's commands on a folder that this release had followed.

**How it showed.** `restore` exited with 0 and lacked all since the upgrade. `backup --follow` erased that.

**Cause.** Parts in format 5 followed a first part in format 4, and a later part that cannot be read counts as unfinished.

**Fix.** A follower merges an older folder into the newest format before it adds anything. So no later part is newer than the first.

**Tests.** `OldFollowedFolderTest.itIsRewrittenBeforeItGrows…`.
