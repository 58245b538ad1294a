# An overdue retry sent stale words after a newer correction or a kill

**How it showed.** A tester of [the fix for retried kills](a-retried-kill-got-503-for-good.md) paused two of three nodes
while editors sent corrections. Afterwards each item was killed, or corrected in other words. The old bodies were then sent
again, over five minutes after their `signedAt`. Of 137 that had not been filed, nine went out, flagged as conflicts, and one
became its item's latest words. By reading, a first release would have gone out as a new item, with no flag.

**Cause.** That fix stopped checking a retry's age, and nothing else stands between old words and a later decision.

**Fix.** Words are still checked for their age if the story has a sign-off with a later `signedAt`, or one that they would
conflict with. Holds and kills never are.

**Tests.** `InterruptedSignOffTest.anOverdue…`. On real nodes, none of 134 then went out, though only one had been
stopped at that very point.

**Cost.** Such a body gets 503 for good, as it did before that fix. Signing again works.

**Limits.** Within its five minutes a retry may cross a later sign-off, as any request may. So may an attempt that was filed,
which a reader of the feed finishes. Two first releases are ordered by their editors' clocks.
