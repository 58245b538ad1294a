# A double click took part of a figure

**Found by** an independent tester, in Chromium.

**How it showed.** In History a double click on 9,850 selected 850, and Restore selection put that into the cleared cell with no card. In the story, a double click on -3.5 left the sign, so typing -4.0 gave --4.0.

**Cause.** Only the editors had the rule for whole figures, and it knew no sign.

**Fix.** The read-only views have it too. A figure includes a plus or a minus that does not follow a letter or a digit.

**Test.** `changed-tables.test.ts`, the two tests of a double click. Both failed before the fix.
