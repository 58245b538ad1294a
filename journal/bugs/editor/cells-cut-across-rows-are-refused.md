# Cells that are cut across two rows cannot be pasted back

**How it showed.** A row's last cell and the next row's first were cut together. Pasting them in the same place was refused, with a notice. Undo brings them back, and nothing is lost.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** The cut spares the line break and the tabs. The rule for tables fits only one row's cells into empty ones, and takes several lines for whole rows.

**Fix.** None. Filling the empty cells of several rows would be new behaviour. It would also have to tell such a cut, whose second line starts in the first column, from a spreadsheet's block, whose lines all start in one column. A wrong guess puts a figure under the wrong head.

**Test.** `pasted-cell.test.ts`, "cut across two rows", which is expected to fail.
