# Eight other checks were loosened

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** `ScriptFaultsTest`, `cards-oracle.test.ts`, `offline.test.ts`, `review-cost.test.ts` and the browser's fixture demanded less than they had.
So did `CostSearchTest`, the daily limit in `UserLimitsTest`, and `bench capacity`.

**Cause.** [Each had its own](../../runs/changed-tests.md).

**Fix.** The first five are restored, though `review-cost.test.ts` still samples one case. No change to the last three is on record.

**Test.** Those named.
