# A quick drag moved one digit of a figure

**How it showed.** 1250000 was selected and dragged. If the pointer's first move was 14 pixels, only the 5 moved, and 120000 stayed.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** The browser reports a move before the drag that it begins. CodeMirror takes a move of 10 pixels with no drag for a new selection, which was then dragged.

**Fix.** CodeMirror is not told of the first such move. If no drag begins, the next move selects as before.

**Test.** `drags-and-copies.test.ts`, "a quick drag".
