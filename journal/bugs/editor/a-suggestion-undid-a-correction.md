# A suggestion that was being typed undid a correction

**How it showed.** An editor changed 12 to 40 under a suggestion that was being typed. Accepting it brought 12 back.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Each save quoted the passage anew from the latest text.

**Fix.** Such a suggestion keeps its old passage, so it cannot be accepted, and its writer is told.

**Test.** `exact-suggestions.test.ts`.
