# Copies and drags flattened a raised figure

**How it showed.** 10⁶ became 106 when it was copied from History or a sign-off, dragged to the headline or the note, or dragged with Ctrl. The Wire panel's Read also drew it as 106.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** Only a copy or a cut of the body's selection was given its formatting. A copy of the caret's paragraph had the same fault. Read fetched only the plain text.

**Fix.** Every view that draws formatting adds it to its copies and drags. A drag names its editor, so that a move is still a move. Read takes its inline styles from the HTML that clients got.
Passing that through the code for pastes was tried first, and failed on a table with quotation marks, since a paste may change the words.

**Test.** `drags-and-copies.test.ts`.
