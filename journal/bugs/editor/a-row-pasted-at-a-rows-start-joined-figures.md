# A row that was pasted at a row's start joined two figures

**How it showed.** A row that ended in 130, pasted before one that began with 2024, gave 1302024. So did a paste over a triple-clicked row. Ctrl+Backspace after a space at the start of a cell joined two cells.

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** A paste there was trusted to end in a line break. Deleting a word looked at one character, though it takes a whole run of spaces and tabs.

**Fix.** Cells that are pasted before a row get a closing break, and so does any paste over a row's break. Deleting a word takes only the spaces before a tab.

**Test.** `chosen-places.test.ts`, "a row with no closing break" and "deleting a word takes the spaces".
