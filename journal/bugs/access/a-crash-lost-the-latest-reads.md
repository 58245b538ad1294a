# A crash lost the audit's latest reads

**How it showed.** Somebody read or opened an unrestricted story, and the node was killed within about 30 s. The audit never had the line.

**Cause.** Those lines waited in memory, and went to a file only at [an orderly stop](a-stop-lost-the-latest-reads.md).

**Fix.** Each line is fsynced to `audit.log` on the serving node before the text is served. Lines that come during one fsync share the next. If the disk takes over 200 ms or fails, the line is saved on the story's homes instead.
Saving every line there at once would cost each open a write quorum, just when a rack's laptops reconnect.

**Cost.** A user's first open or read of a story in ten minutes waits for one fsync. We have not measured that. A line is still lost if its node's disk is, before it is saved.

**Tests.** `AuditTest.aReadAndAnOpenOutlastACrash…` failed before. `UnsavedAuditTest` has torn and failed writes.
