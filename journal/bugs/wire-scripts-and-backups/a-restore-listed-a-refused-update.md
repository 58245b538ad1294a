# A restore listed a refused update, and renumbered a hold

**Found by** the [independent check](../../runs/promise-checks.md#the-wrong-answers-of-seed-6102), at seed 6102.

**How it showed.** A hold and an update raced during a backup. The hold became revision 2, and the update got 422.
The restored story listed the update as revision 2, and the same hold as 3.

**Cause.** A request is filed in the feed's log before it is decided. If the log is copied in between, the restore must guess.
It takes the words as in doubt, and puts the hold above them. A backup with both requests and neither verdict gives the list that the check saw.

**A wrong guess.** We feared that of two racing updates, the refused one could go out. It cannot: a restore never lets out words that have no verdict.

**The first fix.** The restore also guessed when the backup had the winner's verdict, and so gave two sign-offs one revision. Words cannot have been taken
in a place that another sign-off has, so it refused them again. It did that before any guess, or one guess would call a request refused that had gone out.

**What that left.** If the backup has neither verdict, it is the same as in a run where the update won, and went out as 2 with the hold as 3.
We weighed these rules, and at first kept the first.

| Rule | If the hold had won | If the update had won |
| --- | --- | --- |
| The words are in doubt, and the hold is above them | A refused request is listed, and the hold has a new revision | Right |
| The words are dropped | Right | The hold has the update's revision, so a customer who has only the update may ignore it |
| Both are dropped | The promises allow it, but a hold or a kill that the backup has is thrown away | The same |
| The backup waits for the verdict on each request that it has copied | Right | Right |

**Fix.** We took the last for the only cure, but it would not help a rebuild. The table lacks a fifth rule, which is right in both columns: [drop both, and repeat the hold under a new id](../../decisions/a-restore-never-guesses-a-verdict.md), above any lost revision.

**Tests.** `WireAfterLossTest.aHoldThatWonARaceWithNoSurvivingVerdict…` replaces the test that was expected to fail. `CutBackupTest` tries every cut.
