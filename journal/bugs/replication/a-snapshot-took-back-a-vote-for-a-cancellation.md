# A confirmed write was cancelled, on a vote that a snapshot took back

**Found by** an independent tester, who read [tentative votes](../../decisions/tentative-votes.md) within twenty minutes of their landing, and staged this in the simulator. No release had it.

**How it showed.** A and C have a PATCH, and B its cancellation. A pledges the cancellation on B's vote. B is put back from a snapshot, is cleared, and votes for the PATCH. C still has A's tentative vote, so three votes save it, and the script is told so.
C then restarts, A's pledge wins, and the PATCH is gone.

**Cause.** We had argued that a home with a tentative vote is like one with no content. It is not, since its vote still counts among three. So B's vote did the work of an objection, and had to be witnessed like one (R18).

The model held because we had left tentative votes out of its guest, the only node there that keeps a vote after the voter has changed its mind. And we had run no scenario with both.

**Fix.** A home repeats its vote for a cancellation once that is witnessed, and only the repeated vote is followed. The model's guest counts tentative votes, and `unwitnessed_cancellations` is the broken rule.

**Test.** `LateWriteTest.aConfirmedWriteIsNotCancelledOnAVoteThatASnapshotTookBack` fails without the fix. The tester's scene lost the PATCH in 7 seeds of 10, and now does in none.
