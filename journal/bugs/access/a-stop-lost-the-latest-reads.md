# An orderly stop lost the audit's latest reads

A stopping node now puts them in `audit.json`, and then tries for a second to save them. The next start saves whatever the file has. A retired node has only that second.

**How it showed.** An audit of the journal found it. SIGTERM lost 30 s or more of open stories' reads.

**The cause.** They were only in memory. Saving them at the stop is not enough, since the last node to stop has no quorum.

**The test.** `AuditTest.aReadOutlastsAnOrderlyStopOfEveryNode`.
