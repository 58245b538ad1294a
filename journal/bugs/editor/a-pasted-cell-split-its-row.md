# A pasted cell split its row

**How it showed.** One cell from a spreadsheet moved the rest of its row to a new one, under the wrong headings.

**Found by.** An independent tester, using the page in Chromium against three real nodes. A second reader found that the first fix missed plain text, and an empty first cell.

**Cause.** A spreadsheet ends even one cell with a line break.

**Fix.** Within a row that break is dropped, and several rows are refused.

**Test.** `chosen-places.test.ts`, the two tests of pasted cells.
