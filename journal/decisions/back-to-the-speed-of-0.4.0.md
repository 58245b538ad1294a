# Back to the speed of 0.4.0

An audit's line is written as a laptop writes, and the audit leaves memory at once. A home counts as late only if most of all its votes are.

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
Among all its votes, one of two homes that are alike cannot be late for over half. So a home is late from 70% until 50%. We have not timed that beside a really slow machine, and `LateHomeTest` passes unchanged.

## What it costs

A restricted story's open waits for its line, which takes one more round trip between nodes. A home that is late for 50 to 70% of its votes is waited for as in 0.4.0.

## What failed, and what was not built

- Leaving out the read woke the homes all the same, since a new subscription's own probe follows the edit.
- A guest's write still has all three homes subscribe to each other. Handing its lines to a home would save that, but needs a new request, and care that a read of the audit misses none on the way.
- We tried to profile on a shared machine first. Its nodes took a minute to start.
