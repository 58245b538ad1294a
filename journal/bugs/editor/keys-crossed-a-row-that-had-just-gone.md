# A paste, Tab or arrow crossed a row that had just gone

**Found by** an independent tester, in Chromium. No release had the grid.

**How it showed.** Ben deleted the Tory row. A moment after that reached Ana's screen, she pasted a column of two figures, and Tory's went into Liberal's row. No card opened.
Tab after a deleted column, and Down after a deleted row, changed the wrong figure in the same way.

**Cause.** A press was aimed at the screen as it had been, but a key that counts cells counted those of the present table.

**Fix.** A move or a paste that leaves its cell is refused if it would cross a row or column that a colleague added or removed in the last second (`reshaped-tables.ts`).
After a refused move the caret takes no key until it is placed again, since the next keys were meant for the other cell.

The tester found two faults in the first fix. It left out a paste with Suggest on. And it refused moves that the page makes by itself, such as the one that follows an accepted row, so it now applies only while a key is handled.

**Test.** `changed-tables.test.ts` presses the key in the very turn in which the row leaves the screen. Each of its cases failed before its fix.
