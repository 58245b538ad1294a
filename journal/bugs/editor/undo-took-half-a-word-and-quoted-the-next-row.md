# Undo took half a word, and its refusal quoted the next row

**Fixed.** After a large backlog had arrived, Undo made "w10" into "w1". And when the undo of a deleted row was refused, the notice could quote the row below.

**Found by.** An independent tester, in Chromium.

**Cause.** After 20,000 of others' changes the page ends the current undo step, to keep its mapping small. A timer did that, also in the middle of a word. We found this by reading, and showed it without a browser.
The notice quoted the words around the place, and where a row was deleted those are another row's.

**Fix.** The step is ended only once the user has paused, as it would be anyway. A refused undo of deleted cells quotes those cells.

**Test.** "a word that is typed while a great deal of others' typing arrives" in `editor.test.ts`, and "an undo of a deleted row that is refused" in `table-merges.test.ts`.
