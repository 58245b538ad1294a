# A suggested item lost its bullet

**How it showed.** A new list item that was left empty, and written in later, was accepted as a plain paragraph.

**Found by.** An independent tester, with random keys.

**Cause.** An empty paragraph took its style only from what waited at the caret, and moving the caret forgot that.

**Fix.** It takes the style that its suggestion records.

**Test.** `suggested-selections.test.ts`, "a new list item that is left".
