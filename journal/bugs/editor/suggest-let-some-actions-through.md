# With Suggest on, some actions changed the story

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** Undo, redo, a restore and the dateline changed the story.

**Cause.** The mode was a transaction filter, which undo and restores skip.

**Fix.** `StoryBinding` refuses any real edit in this mode. The fields are refused too.

**Test.** `exact-suggestions.test.ts`, "with Suggest on, undo, redo".
