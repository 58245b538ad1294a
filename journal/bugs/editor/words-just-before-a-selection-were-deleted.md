# Words that arrived just before a selection was begun were deleted with it

Selecting, or placing the caret, now shows only that the user has read what had been on the screen for a
second. That is the time that a review card's buttons already wait.

**How it showed.** Ben's "not" reached Ana's screen in the instant before she pressed Ctrl+Shift+End and
Delete. It was deleted. So was a digit that came just before End and Backspace.

**Cause.** A selection, a click or an arrow key counted as having read everything up to that instant.

**Fix.** What came in the last second is not part of the selection: it stays, and the sentence is
marked. A delete key that meets it is refused, with a notice. The first version of this
[kept too much](retyping-a-fresh-figure-kept-a-digit.md).

**Test.** `exact-deletes.test.ts`, "a word that arrives just before a selection is not chosen" and the
next, and `exact-deletes-model.test.ts`. Two [older tests](../../runs/changed-tests.md#a-second-to-read) selected a
colleague's words faster than a person can read them, and now wait.

**Cost.** Somebody who deletes a colleague's word within a second of its arrival has to select it again.
Speed was not measured. No format changed.
