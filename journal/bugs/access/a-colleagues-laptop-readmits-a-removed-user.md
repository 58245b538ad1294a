# A colleague's laptop brings a removed user back

**Open.**

**Found by** an independent tester, with real nodes.

**How it shows.** Otto was added and removed after the backup. Ben, a writer throughout, went offline in between. After the restore Ana writes a secret, under a list that is right.
Ben's laptop then returns the list that named Otto, who reads it.

**Cause.** The removal is lost. A changed story withholds a list's grants only if its returner would gain by them.

**Why we have no fix.** Ben sends the same bytes whether or not Otto was removed. We weighed withholding every grant in a changed story.
But then one key after a restore would undo each grant and handover since the backup, even one that the manager's own laptop returns. That is plain use, and returning those is promised.
Any laptop that has the removal puts Otto out again. Saving the list after the restore, as access.md asks, keeps him out.

**Test.** `RemovedUserTest.norDoesAColleagueWhoMissed…` is expected to fail.
