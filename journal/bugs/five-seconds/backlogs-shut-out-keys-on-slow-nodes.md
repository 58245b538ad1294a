# On slow nodes, backlogs kept a crowd's keys waiting for seconds

**How it showed.** Colleagues' keys waited for seconds behind returning reporters, but only when
processors were short. The simulator showed it once its nodes took time for each edit.

**Cause.** `OfflineEditThrottle` admitted backlogs at a fixed rate, 32,000 edits a second. Nodes that
were slower than that queued the keys behind the slices. No key was then saved for 250 ms, which the
throttle took to mean that the typing had stopped. So it let in everything, just when it was needed.

**Fix.** While a crowd types, a story's backlogs also share a window of 1,024 edits that are applied and
not saved. Once the typing stops there is no window, so the objection to [the earlier
one](../../decisions/backlogs.md#with-a-core-for-each-typist) does not apply. These are simulated, with ten typists:

| Backlogs | µs an edit | Slowest key before, s | After, s | All saved before, s | After, s |
| --- | --: | --: | --: | --: | --: |
| One of 40,000 | 5 | under 0.01 | under 0.01 | 0.5 | 0.5 |
| One of 40,000 | 100 | 1.9 | 0.2 | 4.2 | 4.6 |
| Twenty of 4,000 | 100 | 7.2 | 0.2 | 8.1 | 8.2 |
| Fifty of 4,000 | 50 | 8.7 | 0.1 | 13.2 | 10.4 |

**Test.** `SlowProcessorsTest.aCrowdsKeysGetInBetween…`. The test after it shows that a transaction
of many edits does not fill the window with its own parts.

**Cost.** While a crowd types, backlogs go in at no more than 1,024 edits for each save's round trip.
In the simulator, 20,000 edits took 1.2 s with disks of 30 ms, 4.0 s with 100 ms and 9.5 s with 250 ms.
A full window still admits 16 edits each 200 ms, so it cannot stop a laptop.
