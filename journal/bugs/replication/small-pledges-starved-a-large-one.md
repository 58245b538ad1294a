# Small overdue pledges kept a large one from being passed on

This bug is fixed. It stopped one story's saves and reads, and lost nothing.

**How it showed.** At 84e0c135, `./quillhouse simulate --seed 583` ends with copies that differ after five seconds.
Home A had pledged steps of seven authors, B had restarted, and C had an empty disk. Neither B nor C is in sync
until it has A's pledges (R5). A sent six of them every 400 ms, and never the seventh.

**The cause.** `PledgeRound.tick` asks for an author's overdue steps at `repeatAtMillis` plus a grace that grows with
their size. That time is shared by the whole story, and each request moves it on by 400 ms. So a small edit, which has no grace,
always moves it before a large one is due. Normally the small edit is then saved, and the large one gets its turn.
Here it cannot be, since no second home is in sync until the large pledge has come.

**Since when.** The release, a18607f3, has the same line and fails the same test. There only a transaction that takes 64 KiB of memory
has a grace. Since 3d57488c every sealed page has one, so a returning laptop's backlog is enough. The grace in seed 583 was 152 ms,
which an edit of that size gets only as a page.

**Wrong guesses.** The trace is full of forged ids in dispute, and of `Cover` requests that get no answer. The test needs no
dispute, and a refill cannot be covered while B is out of sync (R19). The stall also looked endless, so the first test waited
a minute, and passed. In that scene the stall ends when a repair times out after 30 s: with `CopyProof.REPAIR_MILLIS` at 2 s, the test passes.
How the timeout frees it was not traced, and seed 583 was not run for that long.

**The fix.** Each author's `Ballot` has the time of its own last request. Authors that became overdue at different ticks are no longer
asked for together, so a stalled story can send a request every 100 ms instead of every 400 ms. One shared time, with the grace only
before the first request, was not tried, since it would send a huge edit again every 400 ms.

**The test.** `OverduePledgesTest.soTheyAreIfOneIsForALargePaste`. The same scene passes with two small edits.
