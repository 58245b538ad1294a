# A reboot while another home is down waits, unless both witnesses answer (open)

**Found by** nobody on record. It was a known issue of 0.2.0.

**How it showed.** The shard answers "not now" until that home is back, or an operator trusts the disk.

**Cause.** A reboot looks like a restored snapshot, and only the witnesses can tell them apart.

**Fix.** None. [With no witnesses the wait is forced](../../decisions/waits-that-remain.md). After a suspension, or with three nodes a rack, there are cures that we did not build.

**Test.** `WitnessesTest.soARebootWithAWholeRackGone…` and `OldDisksTest.aRunningMachineThatHasMissedTime…` demand the wait.
For a newcomer with an old copy, `NewcomerRecordTest.aBlackoutWhileANodeRejoinsNeedsNoOperatorThoughAFellowHomeStaysDown` is expected to fail.
