# A story that had changed since a restore withheld a lost grant

**Found by** an independent tester.

**How it showed.** Ben was added or promoted after the backup. If somebody wrote in the restored story before his laptop returned the list, the list's removals counted and its grants did not.
Nobody was told, and after a handover only an admin could manage the story.

**Cause.** The node guessed whether a grant had been taken back from whether the story had changed. A user whose grant was taken back sends the same bytes as one whose grant stands.

**Fix.** [Access from before a loss grants nothing](../../decisions/access-from-before-a-loss.md), whatever has changed. `quillhouse confirm` shows each lost grant, and a person gives it again.
A grant that is returned after that, in a list which takes nothing from anybody, is only in the audit.

**Tests.** `AccessAfterLossTest.aLostHandoverIsShownToTheAdmin…` replaces a test that was expected to fail, and demanded that the grant come back by itself. No rule can do that without readmitting removed users.
