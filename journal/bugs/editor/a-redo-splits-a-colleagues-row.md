# A redo could split a colleague's row

**Found by** an independent tester of the fix that kept a redo from joining cells.

**How it showed.** Eve undid a new row in which Ben had typed 310. He added 2024 to that row, and she redid it. His two figures ended in two rows, each in its own column.

**Cause.** The undo typed a line break and tabs again, to keep his cell in its column. The redo put back her own, and took out the retyped ones only if nothing was among them.

**Fix.** A row in which a colleague has typed [is not undone](../../decisions/undo-only-your-own.md), so there is nothing to redo. The code that retyped tabs is gone.

**Test.** `two-undoing.test.ts`, "a redo leaves a colleague's two figures in one row".
