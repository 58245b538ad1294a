# A word processor's comment stripped pasted styles

**How it showed.** Bold words lost their style if the source had a comment on them.

**Found by.** An independent tester, from public reports about other editors.

**Cause.** The comment's anchor is in the HTML and not in the plain text, so the two did not line up.

**Fix.** Such anchors count as not shown.

**Test.** `chosen-places.test.ts`, "up to a word processor's comment".
