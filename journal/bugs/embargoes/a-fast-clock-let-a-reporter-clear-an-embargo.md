# One node's fast clock let a reporter clear an embargo

An independent tester set one node's clock two hours fast. There a reporter's PATCH cleared an embargo that had an hour to run, and it counted on every node.

**Cause.** The PATCH's check, and the note that dates a reporter's change, went by the node's own time of day. So did the story list's "embargoed".

**Fix.** All three go by the cluster's time. The first two wait for a fresh reading from another rack, and a PATCH gets 503 after 2 s without one.
The reporter's later keys in that story wait with the note. That costs one round trip, and only just after a start or a suspension.

**Test.** `RemovedUserTest.norDoesItCountOnANodeWhoseClockIsPastTheEmbargo`. The list's state has no test of its own.
