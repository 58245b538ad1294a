# A sweep missed suggested words

**How it showed.** Sweeping the mouse over a suggested 1300 and typing 14 gave 141300.

**Found by.** An independent tester, in a real browser.

**Cause.** A press on suggested words placed the caret, and nothing followed the pointer afterwards.

**Fix.** A sweep with either end in the user's own new words selects by wanted positions.

**Test.** `suggested-selections.test.ts`, "a sweep from".
