# A robot's tally had its whole story marked

A tester of [the bound on the review](story-that-browsers-do-not-open.md) staged it. That bound caused it.

**How it showed.** One Java laptop updated a table of 20 figures 10,500 times, with nobody else typing. The whole text was
then marked, and the sign-off said that changes had been merged which their authors had not seen together. The editor could
still send it. After 9,000 updates there was no mark.

**Cause.** The review gives up on a text that hides over 200,000 pieces within a few thousand characters, whoever typed them.

**Fix.** The bound was undone, since a wrong mark that hides the real ones is worse than a freeze.

**Test.** "one robot's tally", in `review-cost.test.ts`. The test of the bound went with it.

**Cost.** A reporter can again freeze every page that has the story open.
