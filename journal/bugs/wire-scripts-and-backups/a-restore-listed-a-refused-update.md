# A restore listed a refused update, and renumbered a hold (partly open)

**Found by** the [independent check](../../runs/promise-checks.md#the-wrong-answers-of-seed-6102), at seed 6102.

**How it showed.** A hold and an update raced during a backup. The hold became revision 2, and the update got 422.
The restored story listed the update as revision 2, and the same hold as 3.

**Cause.** A request is filed in the feed's log before it is decided. If the log is copied in between, the restore must guess.
It takes the words as in doubt, and puts the hold above them. A backup with both requests and neither verdict gives the list that the check saw.

**A wrong guess.** We feared that of two racing updates, the refused one could go out. It cannot: a restore never lets out words that have no verdict.

**Fixed.** The restore also guessed when the backup had the winner's verdict, and so gave two sign-offs one revision. Words cannot have been taken
in a place that another sign-off has, so it now refuses them again. It does that before any guess, or one guess would call a request refused that had gone out.

**Still open.** If the backup has neither verdict, it is the same as in a run where the update won, and went out as 2 with the hold as 3.
We weighed these rules, and built none but the first.

| Rule | If the hold had won | If the update had won |
| --- | --- | --- |
| **The words are in doubt, and the hold is above them** | A refused request is listed, and the hold has a new revision | Right |
| The words are dropped | Right | The hold has the update's revision, so a customer who has only the update may ignore it |
| Both are dropped | The promises allow it, but a hold or a kill that the backup has is thrown away | The same |
| The backup waits for the verdict on each request that it has copied | Right | Right |

The last is the cure. It changes both `backup` and `backup --follow`, and there was no time left to test that on real nodes.

**Tests.** In `WireAfterLossTest`, `wordsThatLostARaceAreRefusedAgain…` failed first, `ifTheBackupHasNeitherVerdict…` shows that no words go out,
and `aHoldThatWonARaceDuringABackup…` is expected to fail.
