# An outsider reopened a restored story

**Found by** an independent tester of our fixes.

**How it showed.** A story had been opened and restricted again since the backup. After the restore, an outsider's laptop opened it to all staff.

**Cause.** [A denied laptop may return lost records](a-new-member-could-not-return-a-story.md), and his last was the one that opened it.

**Fix.** Only a member may return that kind. The cost: words that only an outsider has wait until the story is opened or shared again.

**Tests.** `RestoredRestrictionTest.anOutsiderCannotReturn…`.
