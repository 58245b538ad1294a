# A deliverer discarded the last copy of a customer's place

**Found by** an independent tester, with six real nodes.

**How it showed.** `cluster recover` lost a push customer's record and its saved place, while the deliverer stayed up. Another customer was set again first. A kill was never pushed.

**Cause.** The deliverer kept the dropped pusher's place, but saved only after progress, and had none. So the new record began at the present, and the kept place was discarded as older.

**Fix.** [A known place always wins](../../decisions/a-known-place-always-wins.md). A deliverer also saves its places when a customer goes missing, so that its successor has them.

**Test.** `DamagedBackupTest.aPlaceThatWasLostWithItsUrl…` failed first.
