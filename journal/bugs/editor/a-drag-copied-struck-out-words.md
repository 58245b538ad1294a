# A drag copied struck-out words

**Found by** an independent tester of our fixes, as a lead. Its fixer found the same in a copy with nothing selected.

**How it showed.** Dev had suggested 130 in place of 12. A Ctrl-drag of that sentence suggested a second one with 12. So did Ctrl+C with only a caret in its paragraph, and then a paste.

**Cause.** Only a copy or a cut of a selection read the user's proposal. The others read the story's own text.

**Fix.** One function in `proposal-input.ts` says what a copy, a cut or a drag takes. The check that a dragged passage has not changed compares those same words.

**Tests.** `suggested-copies.test.ts`. Its drag that moves guards that check, and was right before the fix.
