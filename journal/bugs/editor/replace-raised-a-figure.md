# Replace raised a figure

**How it showed.** Replacing "2nd", with its letters raised, by "25th" raised "5th".

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** All of the part that differed took the old part's styles.

**Fix.** Figures at its start are not raised in place of letters.

**Test.** `chosen-places.test.ts`, "Replace raises no figure".
