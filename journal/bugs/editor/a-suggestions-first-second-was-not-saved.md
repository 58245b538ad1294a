# A suggestion's first second was not saved

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** A reload lost it, under "Saved".

**Cause.** It was stored on a timer.

**Fix.** Each key stores it.

**Test.** `exact-suggestions.test.ts`, "a suggestion's key is saved".
