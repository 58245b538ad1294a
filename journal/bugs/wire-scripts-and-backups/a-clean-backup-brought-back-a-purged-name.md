# A clean backup brought back a purged name

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** `archive` was stopped with Ctrl-C, and repeated with `--again --without`. Every story that `grep` printed was purged, and the next backup was clean. Its restore had the name again.

**Cause.** `archive` records the successor's text in the operator's folder before it writes it to the cluster. No backup had that text, so `grep` never named it, and a restore made a story of every record.

**Fix.** In a line that has a purge, only the open story keeps its recorded text. `purge` empties the other records, and a restore ignores them, in case it is given another copy of the folder.
We did not try to tell an abandoned successor from one that was opened, since its record claims to be finished in both cases. So after a purge, an old backup restores a closed successor in the middle of the line as empty.

**Test.** `PurgeTest.aNameThatOnlyAnAbandonedArchivingRecordedDoesNotComeBack`.
