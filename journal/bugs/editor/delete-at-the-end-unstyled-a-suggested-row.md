# Delete at the story's end took a suggested row's style

**How it showed.** A suggested last row was accepted as a plain paragraph, if Delete had been pressed at its end.

**Found by.** The random keys of `exact-suggestions.test.ts`, at seed 48213.

**Cause.** The key made an edit of nothing, whose plan named no style for its line.

**Fix.** A key with nothing to delete makes no edit.

**Test.** `exact-suggestions.test.ts`, "Delete at the end of a new last row".
