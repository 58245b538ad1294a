# A spreadsheet's single cell is refused beside other words

**How it showed.** A spreadsheet's 7 could not be pasted after "£", or over the 210 of "210 seats". An earlier build took it. The page says why, and nothing is lost.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** A spreadsheet ends even one cell with a line break. So the rule for tables takes it for a whole cell, which may not join a part of another.

**Fix.** A single cell may go among a cell's words, unless it would carry on a word, or two figures would have no space or only spaces between them.
The first fix took a letter for enough to part two figures, and a tester showed that it saved 10k20k.
With a bare caret at a row's edge it still becomes a row of its own, except after a currency sign, an opening bracket or a space. The table's oracle is unchanged.

**Test.** `pasted-cell.test.ts`, and `tables.test.ts`, "goes after a pound sign".

**Since then** that guess has been deleted, with those tests: see [a pasted cell could run into a figure](a-pasted-cell-runs-into-a-figure.md).
