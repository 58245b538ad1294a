# Suggested digits were drawn twice

**How it showed.** Firefox once showed a suggestion and its earlier form side by side. Three replays were right.

**Found by.** An independent tester, with random keys.

**Cause.** The comments read new annotations for 4 ms at a time. After a pause they had not read that the earlier form was withdrawn, and drew it until their next refresh.
A slowed clock gives the same picture in Chromium. That this was the cause in Firefox is inferred.

**Fix.** They read to the end before drawing beside the user's draft.

**Test.** `suggested-selections.test.ts`, "a slow laptop draws suggested digits once".
