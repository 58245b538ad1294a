# A story that has changed since a restore withholds a lost grant

**Open.** It is the price of [keeping a removed user from new words](a-removed-user-returned-his-grant.md).

**Found by** an independent tester.

**How it shows.** Ben was added or promoted after the backup. Somebody writes in the restored story before his laptop returns the list. The list's removals count, and its grants do not.
After a handover only an admin can manage the story. His saved words return, but for any whose receipt his laptop never got. Those wait on it until he is added again.

**Why we have no fix.** A user whose grant was taken back again sends the same bytes, if no laptop has that last change. Letting in only handovers does not help:
`RemovedUserTest.aReaderDoesNotReturn…` has a handover that must not count. A leak is worse than a refusal that a manager or an admin can mend.

**Test.** `RemovedUserTest.aHandoverComesBackThoughTheStoryHasChanged` is expected to fail.
