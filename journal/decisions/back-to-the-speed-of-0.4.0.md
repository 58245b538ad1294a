# Back to the speed of 0.4.0

An audit's line is written as a laptop writes, and the audit leaves memory at once. A stricter rule for a late home was tried too, and [undone](../unfinished/late-among-all-votes.md) after the timings below.

## The problem

Under five desks on one machine, saves took 10 to 40% longer than in 0.4.0, a key made 25 kB of garbage against 21.3, and nodes were 10 to 14% larger.

## Where it went

A build with switches ran `bench election --case desks --desks 5 --nodes 9 --processes 3 --seconds 40` on a quiet machine of 32 cores, once for each row.
The late-home rule went on and off every 4 s within each run. The generator was late in all four (p99 5 to 15 ms), so only the counts mean much. The first and third had a flight recording on.

| Build | Audits saved a second | Garbage for a key, kB | Passive homes woken a second | Most stories on a node | Pledge rounds a second, rule on | The same, rule off |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 243 | 22.9 | 644 | 5,455 | 4,173 | 1,261 |
| Audits do not linger | 238 | 21.7 | 637 | 4,505 | 2,636 | 1,277 |
| Audits at the rate of 0.4.0, which breaks their 30 s | 45 | 19.8 | 304 | 4,230 | 2,088 | 901 |
| **Both changes, and the cheaper list** | 219 | 20.2 | 269 | 4,272 | 923 | 538 |

**The audit.** Every open writes a line, and most write two, since a guest passes its laptop on. 0.4.0 saved five audits a second on each node and fell behind, so it had only put the work off.
A write sent its edit and then a probe. The probe found the edit unsaved, which woke both passive homes, and all three kept the audit for 20 s.
Now the read comes first, and a small audit lingers for half a second. Audits that have waited for a starting node are spread over the rest of their round, where sixteen threads sent them at once.

**The late home.** The rule took the share of late votes among a home's third votes. Under load that is often over a half, and seldom under the quarter that ended the verdict. Saves were no quicker with the rule on.
Among all its votes, one of two homes that are alike cannot be late for over half. So we tried calling a home late from 70% until 50%.

## Against 0.4.0

The two builds ran in turn, three times, on the same quiet machine. The new one had all of the above, **the stricter late-home rule included**, and [the fix for a returned node](../bugs/five-seconds/a-returned-node-held-its-watches.md). The build without that rule was not timed.

| Figure | 0.4.0 | New |
| --- | --- | --- |
| Five desks: processor time that the host withheld, s | 20, 37, 1,838 | 576, 2, 11 |
| Generator's lateness p99, ms (void over 5) | 9.5, 10.4, 40 | 20, 3.8, 3.6 |
| Hot story, saved p50, ms | 11.2, 10.7, 83 | 33, 11.0, 11.0 |
| Hot story, saved p99, ms | 120, 101, 413 | 246, 81, 94 |
| Processor time for a key, µs | 533, 548, 573 | 606, 543, 532 |
| Garbage for a key, kB | 18.6, 19.3, 25.9 | 21.5, 20.1, 20.4 |
| Largest node, MB | 995, 1,009, 1,024 | 1,032, 1,009, 1,018 |
| Partial lists | 12, 11, 38 | 0, 0, 0 |
| A list's p50, ms | 161, 181, 213 | 196, 137, 143 |
| A list's p99, ms | 2,085, 2,077, 2,238 | 1,452, 896, 798 |
| `failover`: a rack is killed, worst save above calm, ms | 314, 225, 188 | 292, 509, 129 |
| The same before the fix for a returned node, in other runs | 340, 112, 196 | 845, 488, 869 |

The host disturbed one run of five desks on each side, and no pair is valid on both. In the other four, saves and memory are level, and a key makes about 7% more garbage, since the audit keeps up. We did not trace the one key of 509 ms.

## What it costs

A restricted story's open waits for its line, which takes one more round trip between nodes.

## What failed, and what was not built

- Leaving out the read woke the homes all the same, since a new subscription's own probe follows the edit.
- A guest's write still has all three homes subscribe to each other. Handing its lines to a home would save that, but needs a new request, and care that a read of the audit misses none on the way.
- We tried to profile on a shared machine first. Its nodes took a minute to start.
