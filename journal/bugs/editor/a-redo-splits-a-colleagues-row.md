# A redo can split a colleague's row (open)

**Found by** an independent tester of the fix that keeps a redo from joining cells.

**How it showed.** Eve undid a new row in which Ben had typed 310. He added 2024 to that row, and she redid it. His two figures ended in two rows, each in its own column.

**Cause.** The undo types a line break and tabs again, to keep his cell in its column. The redo puts back her own, just before that cell, and takes out the retyped ones only if nothing is among them.
His second figure is among them, so both line breaks stay. Taking them out regardless would join his figure to another cell.

**Fix.** None was tried. The redo would have to merge two rows cell by cell, and both writers may have filled the same cell. A card opens.

**Test.** An expected failure in `redone-rows.test.ts`.
