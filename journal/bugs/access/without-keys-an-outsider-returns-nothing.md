# Without receipt keys, a new member returned nothing

**How it showed.** Ben was added after the backup, and wrote. After a restore without receipt keys his laptop could return neither the list nor his words, and no admin learned of either.

**Cause.** Nodes listened to an unproven list only from somebody whom the present list let write.

**Fix.** [Access from before a loss grants nothing](../../decisions/access-from-before-a-loss.md). Any laptop may claim a list. `status` then says that the story waits, and `quillhouse confirm` shows Ben's grant.
His laptop keeps the words, and sends them once he is added. They cannot come sooner, since without a receipt he looks like any outsider who wants to write in the story.

**Tests.** `AccessAfterLossTest.withoutKeysANewWriterIsShownToTheAdmin…` replaces one that was expected to fail, and `wordsThatWaitedForAnAdmin…` has a story that is not open.
