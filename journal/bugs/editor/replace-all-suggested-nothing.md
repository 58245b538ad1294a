# With Suggest on, Replace all did nothing

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** It said "Replaced 0 matches."

**Cause.** The mode was a transaction filter, whose result Replace all threw away.

**Fix.** It makes a suggestion for each match.

**Test.** `exact-suggestions.test.ts`, "Replace all makes a suggestion".
