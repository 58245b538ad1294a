# Keys missed an empty cell

**How it showed.** 220 typed into an empty cell gave 210220230, or 220230 in the next cell. Home skipped an empty first cell.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** An empty cell is drawn as its tab. A double click selected that, and its far half counted as the next cell.

**Fix.** A press on a tab, or an arrow onto it, goes before it. Home goes to the paragraph's first position.

**Test.** `chosen-places.test.ts`, "a click, a double click, Down and Home".
