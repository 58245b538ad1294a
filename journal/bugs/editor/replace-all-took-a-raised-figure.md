# Replace all took 10⁶ for 106

**How it showed.** Replacing 106 also changed 10⁶.

**Found by.** An independent tester.

**Cause.** Whether a match looks like the words was judged by its characters alone.

**Fix.** A match with a superscript is left, and counted as written differently.

**Test.** `chosen-places.test.ts`, "Replace all leaves a match".
