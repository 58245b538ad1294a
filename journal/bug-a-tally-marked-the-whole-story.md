# A robot's tally had its whole story marked (open)

A tester of [the bound on the review](bug-story-that-browsers-do-not-open.md) staged it. That bound caused it.

**How it showed.** One Java laptop updated a table of 20 figures 10,500 times, with nobody else typing. The whole text was
then marked, and the sign-off said that changes had been merged which their authors had not seen together. The editor could
still send it. After 9,000 updates there was no mark.

**Cause.** The review gives up on a text that hides over 200,000 pieces within a few thousand characters, whoever typed them.

**Fix.** None has been tried. Undoing the bound would give the right marks, and let a reporter freeze every page for a
minute. A row of pieces that one author has both typed and deleted has no clash within it, so the review might read only
its earliest and latest steps. Or it could stop and resume inside a sentence.

**Test.** "one robot's tally", in `review-cost.test.ts`, is expected to fail.
