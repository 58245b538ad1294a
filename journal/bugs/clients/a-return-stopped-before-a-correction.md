# A return stopped before a correction

**Found by** an independent tester, in a random run.

**How it showed.** After a restore, a laptop returned "Dead: 12" and its own user's sentence, but not the colleague's correction to 31, though it had that and its receipt. The Java laptop said that the desk awaited the colleague.

**Cause.** A story that is sent in the background leaves memory before the receipt for its own words comes. The node therefore left behind all that built on those words, sent `Returned`, and would have gone on once the laptop had offered them.
The laptop took `Returned` for the end, and closed the story at its own acknowledgement.

**Fix.** At `Returned`, both laptops find which of the user's unsaved steps the steps that were left behind refer to. When one of those is saved, they open the story again, which begins a new return. Until then they do not name the colleague as awaited.

**Not chosen.** Keeping a story until its receipt comes does not help after a crash, or for the copies that are already stored without one. A flag in `Returned` would not help against a node of 0.4.0.
It costs one more subscription for each turn between own steps without a receipt and others' steps. The user's own words without a receipt still need a role that may write.

**Tests.** `RestoreIsAMergeTest.aCorrectionComesBack…` and `aClosedStoryComesBackWhole…`, which strips all of the user's own receipts, and `returns.test.ts`.
