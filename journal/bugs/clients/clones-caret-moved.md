# A Java clone's next key landed in its twin's words

**How it showed.** After a rebase the story became "He is guilis out]ty as charged.[The jury ".

**Cause.** The caret kept an id that was withdrawn, and then named the twin's character.

**Fix.** The story knows its carets (`MovingCaret`), and puts each back at its position whenever the
replica is replaced.

**Test.** `LaptopKeepsEditsTest.aClonesCaretStaysAfterItsOwnWordsWhenTheyGetNewIds`.

**Cost.** None.
