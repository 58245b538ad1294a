# An undo joined a colleague's figure to another

**How it showed.** Eve pasted a row, and Ben filled its empty cell with 310. Her undo left 220310 in the row above. A card opened.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** An undo passes no filter, so the rule for tables never saw it.

**Fix.** The tabs and the line break that the rule would have spared are typed again, in the undo's transaction, if a colleague's later words need them. The redo takes them out, unless somebody has typed among or beside them.
A second tester showed that the first fix lacked that condition, and missed a row that was pasted above another.
Changing the undo itself would break CodeMirror's history, and refusing it would block all earlier steps.

**Test.** `tables.test.ts`, "leaves a colleague's figure in its own cell".
