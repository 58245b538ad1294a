# Cells that were cut across two rows could not be pasted back

**How it showed.** A row's last cell and the next row's first were cut together. Pasting them in the same place was refused.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** Several lines were taken for whole rows. The text alone cannot tell such a cut, whose second line starts in the first column, from a spreadsheet's column.

**Fix.** Our own copy says which of its rows have their first cell. It is pasted in reading order, and only in the column that it came from.
A selection that leaves its cell takes whole cells, so no cut holds half of one.

**Tests.** `table-rule.test.ts`, "any cells that were cut", and `tables.test.ts`, "from the middle of one row". The random test found at once that a cut from a row's
first cell to the middle of the next was still taken for whole rows.
