# Tests demanded five seconds beside the rest of the suite

**Found by** an independent tester, by reading.

**How it showed.** No failure is on record.

**Cause.** Those that call `SignOffFixture.poll` ran at a low priority, and the fault runs demand a time that full processors miss.

**Fix.** The former are tagged `timed`, and the latter `alone`. They still go by the clock.

**Test.** `SignOffTest`, `FaultRunTest` and others.
