# A disk whose reads hung went unnoticed

**How it showed.** After 80 s the node answered 503 to every read, but `/ready` and `status` passed.

**Cause.** Only writes were timed.

**Fix.** The node also stops when one read has been the oldest for a minute (`PendingReads`).

**Tests.** `UnreadableStoryTest.aNodeWhoseReadsHangStopsAfterAMinute`.

**Cost.** None.
