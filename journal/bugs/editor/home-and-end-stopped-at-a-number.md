# Home and End stopped at a number in Arabic

**How it showed.** End and Enter took a line's last number to the next paragraph.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** CodeMirror looks for the line's edge on the screen, which is the number's start.

**Fix.** On a paragraph's first or last line they go to its first or last position.

**Test.** `chosen-places.test.ts`, "in Arabic".
