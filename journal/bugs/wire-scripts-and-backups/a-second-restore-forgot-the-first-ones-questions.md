# A second restore forgot the first one's questions

**Found by** an independent tester, with real nodes.

**How it showed.** A restored cluster was backed up before `confirm`, and that backup was restored. `confirm` asked only about kills since the second backup, so a truthful yes released words whose kill the first restore had lost.
It did not ask about the archivings that the first restore could not find, so those stories stayed open.

**Cause.** The first backup's time, the question about archivings and the sign-offs whose answers were lost are orders. A backup carried no orders but archivings.

**A first fix** only added "or taken by an earlier loss that was never confirmed" to the question. That stays, since a rebuild has no such time.

**Fix.** A backup of format 6 carries all the cluster's orders, and a follower adds those that have changed. A restore takes over what the backed-up cluster had yet to tell an admin, in place of its own later time.
The orders are read before any story. Read afterwards, they could have a `confirm` whose repeated kills the file lacks.

**Tests.** `ConfirmTest.aSecondRestoreAsksWhatTheFirstOneLeftUnconfirmed` demands the very same questions of both clusters. Before the fix the second had a later time, and one question fewer.
`FollowedFolderTest.theLatestOfEachOrder…` has the follower's part.
