# A paragraph that was pasted above a table joined its first cell

**How it showed.** "out of 650" and 2023 gave 6502023.

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** The fix for a cell that is pasted into an empty first cell dropped the closing line break at every row's start.

**Fix.** It is dropped there only if the first cell is empty. After a row's last cell, a whole line goes below.

**Test.** `chosen-places.test.ts`, "a whole paragraph".
