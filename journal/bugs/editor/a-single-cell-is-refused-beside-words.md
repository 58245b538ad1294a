# A spreadsheet's single cell is refused beside other words

**How it showed.** A spreadsheet's 7 could not be pasted after "£", or over the 210 of "210 seats". An earlier build took it. The page says why, and nothing is lost.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** A spreadsheet ends even one cell with a line break. So the rule for tables takes it for a whole cell, which may not join a part of another.

**Fix.** None yet. Taking it for plain words could join two figures, so the rule would have to tell a figure from a unit.

**Test.** `pasted-cell.test.ts`, which is expected to fail.
