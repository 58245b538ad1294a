# Keys went into another cell than the one that was pointed at

**Found by** an independent tester, using a results table as a new user would.

**How it showed.** A click under Seats in a short row, and a 2, made 31 into 312. One Backspace too many and then 23 gave 32.723. A double click on 12,400 selected the 400,
and Tab left the caret before a figure, so typing gave `4,2004,120`. On a phone the fifth cell wrapped under the first heading. Enter made an empty paragraph, which for a colleague ended the table.

**Cause.** A row had only the cells that had been typed, and deletes dropped its last tabs. So the place under a heading often was no position in the text, and the caret went to the nearest that was.

**Fix.** [The grid](../../decisions/table-grid.md).

**Tests.** `table-grid.test.ts` has each case, and `two-in-a-table.test.ts` and `table-rule.test.ts` compare random use with a spreadsheet.
