# Overlapping cuts cost the review more than their number (open)

**Found by** `review-cost.test.ts`, when cards replaced the marks on sentences.

**How it showed.** 1,200 overlapping cuts cost 6.4 times what 300 do.

**Cause.** Each piece is judged for each of its first eight deletes.

**Fix.** None. The test was [weakened, and later restored](../../runs/changed-tests.md#the-browsers-loosened-checks).

**Test.** `review-cost.test.ts`, "under four times what 300 do", is expected to fail.
