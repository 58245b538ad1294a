# A tab that came as text emptied two cells

**Found by** an independent tester, in Chromium. No release had the grid.

**How it showed.** A text expander or a paste gave a lone tab with the caret after "Tory". That cell and the next were emptied, with no notice.

**Cause.** Text with a tab is taken for a block of cells, and this one had two empty ones.

**Fix.** Bare text that has only tabs is refused in a cell. A spreadsheet's empty cells come with their formatting, and still empty their places.

**Test.** `changed-tables.test.ts`, "a tab that comes as text empties no cell". It failed before the fix.
