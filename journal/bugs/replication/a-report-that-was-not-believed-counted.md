# A report that was not believed let a late write in

**Found by** the simulator, with seed 226 of `simulate --writes`, once changes of timing had redrawn its seeds. No real process has shown it.

**How it showed.** One home alone had a script's write, and its large packets were lost for 50 s. Another home came back with an empty disk, took the write, and the two saved it. It had been overdue for 20 s.

**Cause.** A home that is copying puts off a late step until two sources have reported, since the second may show that the step was never saved. But it believes a source only once that knows of its start.
The second report had come a moment too soon. So it counted as a report, and showed nothing.

**Fix.** Only believed reports count. A step that comes after an archiving is judged by the same rule.

**Test.** `SimulationTest.nothingLandsAfterAKeyThirtySecondsOrAnArchiving`, whose seed 226 fails without the fix. `LateWriteTest.anEmptyHomeTakesNoOverdueWriteOnAReportThatItCannotYetBelieve` stages the race.
It stalls the third home's disk, so that this reports three seconds before it can confirm the empty home's start. Without the fix the empty home logs the write.
