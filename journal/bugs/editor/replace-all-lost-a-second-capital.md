# Replace all lost a second word's capital

**How it showed.** Replacing "mary jonson" gave "Mary johnson".

**Found by.** An independent tester.

**Cause.** Only the match's first letter was looked at.

**Fix.** The rule applies to each word, and to each part of one. If the numbers of words differ, it applies to the first and the last.

**Test.** `find.test.ts`, and `chosen-places.test.ts`, "Replace all leaves a match".
