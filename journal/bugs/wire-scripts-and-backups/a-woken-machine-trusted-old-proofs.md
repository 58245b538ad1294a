# A machine that woke from a suspension trusted old proofs

A proof's age is now judged in one place, `Freshness`, which takes nothing from before a suspension
for recent. That is still open for a machine whose time of day stood still as well.

**Found by** a tester, who suspended a node's machine during `revoke` and during a correction.

**How it showed.** The node woke and took the revoked user's edit, which was saved. For 0.65 s it also
called a search whole that found words replaced 10 s before.

**Cause.** Both rest on a proof that is at most about 2 s old, by a clock that misses the sleep.
`RevertDetector` needs a peer's greeting, which comes too late.

**Fix.** When the time of day has gained over 50 ms on that clock, all earlier proofs are too old. A
request fixes the time that its proof needs when it comes, so further jumps do not starve it.

| What | Rests on | Now |
| --- | --- | --- |
| Taking an edit or a PUT | An answered ping, 2 s old | Asks `Freshness` |
| Calling a search whole | A round of anti-entropy, 2.3 s old | Asks `Freshness` |
| Sharing a search's answer | Its start, 300 ms ago | Asks `Freshness` |
| Proposing a move | A home's report, 1 s old | Asks `Freshness` |
| Reads, sign-offs, the feed, admins' orders | Answers to the request itself | No age |
| `revoke`'s wait, a roster's reservation | Waiting long enough | A suspension only lengthens them |
| `/ready` | 2 s of the node's own ticks | Unchanged: as after a pause, it may say 200 for 2 s, and no answer rests on it |

**Rejected.** Adding the gain to the monotonic clock itself would end every timeout early whenever the
time of day is set forward.

**Still open.** If a hypervisor stops the time of day too, no clock of the machine shows the sleep until it
is set. For 2 s after waking such a node can still do both. The fix would be a round trip to another
rack before each edit is taken, and a round for each search. That was later [built and removed](../../decisions/news-after-the-request.md).

**Tests.** `UnawareNodeTest.aMachineThatWakesFromASuspensionTakesNothingOnOldNews` and `SuspendedSearchTest`.
`UnawareNodeTest.norDoesOneWhoseTimeOfDayStoodStillToo` is expected to fail.

**Cost.** After a clock is set forward, edits wait up to about 300 ms for a ping, and a search up to a
second for a round. Each offer reads the time of day.
