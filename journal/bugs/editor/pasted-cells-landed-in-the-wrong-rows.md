# Pasted cells landed in the wrong rows

**Fixed.** After an empty row in a spreadsheet's block, each figure went one party up. A line break in one cell of a column moved the later figures down. Empty last cells left the old figures, which passed for new.
Whole rows were put beside the old ones, a single cell made `12,400999`, two lines of prose replaced two figures, and a column that was pasted over a drag emptied the cells between. No notice was shown.

**Found by.** Two independent testers, using the page in Chromium against three real nodes.

**Cause.** The paste had no grid. It mended the white space before each cell that had words, so whatever had no words was gone before the cells were placed. A table of one column was taken for a page's layout.
Then the cells were placed by several guesses at what the user meant, such as "as wide as the table means new rows".

**Fix.** One rule, which [its decision](../../decisions/a-clipboard-is-a-rectangle.md) gives: `into-cells.ts` makes the clipboard into a rectangle or refuses it, and `pastedCells` replaces exactly those cells.
A cell's `rowspan` also ends with its head, body or foot, as in a browser, and a new table keeps its empty rows.

**Test.** `pasted-rectangles.test.ts` pastes seeded rectangles in five programs' shapes at every cell, and `table-rule.test.ts` does 20,000 as plain text.
