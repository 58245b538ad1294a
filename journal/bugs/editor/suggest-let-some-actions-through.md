# With Suggest on, some actions changed the story and others went wrong

**How it showed.** Undo, redo, a restore and the dateline changed the story. Keep struck out one more letter at each press. Replace all did nothing.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** The mode was a transaction filter, which undo and restores skip, and whose result Replace all threw away.

**Fix.** `StoryBinding` refuses any real edit in this mode. Keep and the fields are refused, and Replace all makes suggestions.

**Test.** `exact-suggestions.test.ts`.
