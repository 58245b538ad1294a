# An unanswered PATCH landed a minute later

**Found by** an independent tester, on real processes.

**How it showed.** A home died with the only copy of a PATCH. The other two restarted 22 s later, and served the old text for 40 s. The first returned, and the PATCH landed.

**Cause.** The 30 s were a timer in memory, which was set again only when the story was loaded. The returning log was then copied as bytes.

**Fix.** R22. A home that is offered a write judges it by the date of its opening, which is on its disk. `AbandonedWrites` and its timers are deleted.

**Tests.** `LateWriteTest.aPatchDoesNotLandAMinuteLater…`, and the seeds of `simulate --writes`.
