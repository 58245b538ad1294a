# A customer whose URL was lost, but not its record, missed a kill

**Found by** an independent tester, with nine real nodes.

**How it showed.** `cluster recover` brought back the record from when the customer polled. An item was killed, 200 others followed, and the URL was set again. The kill was never pushed.

**Cause.** Only a name with no record took its saved place. Any other began at the present, and the deliverer discarded its place as older.

**Fix.** [A known place always wins](../../decisions/a-known-place-always-wins.md). `cluster recover` now says to repeat lost changes, not only lost customers.

**Test.** `DamagedBackupTest.aRecordThatHasHadNoUrl…` failed first.
