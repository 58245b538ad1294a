# Backspace joined two cells, and Enter split a row

**How it showed.** Backspace before 120 gave 110120.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** A row is a paragraph with tabs, and the keys treated it as prose.

**Fix.** Backspace and Delete pass a tab, unless it ends the row. Enter adds a row below.

**Test.** `chosen-places.test.ts`, "Backspace, Delete and Enter".
