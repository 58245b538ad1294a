# A row's end still joined figures

**How it showed.** A row that was pasted after 130 gave 1302023, and Delete there joined the next row. Enter over a cell split its row.

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** The first fixes guarded only tabs, and only a caret inside a row.

**Fix.** Cells that are pasted after a row's last go below it. Delete passes the line break, and Enter adds a row whatever part of one is selected.

**Test.** `chosen-places.test.ts`, "no paste or key at a row's end".
