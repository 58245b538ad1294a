# A figure wrapped in its cell

**How it showed.** On a phone, "-1,234" stood above ".50".

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Cells inherited the editor's rule that breaks a word anywhere.

**Fix.** A cell is at least as wide as its longest word.

**Test.** `chosen-places.test.ts`, "on a phone".
