# A reopened story counted and sent all its saved edits again

**Found by** an independent tester.

**How it showed.** In Node.js, a robot saved 3,000,000 characters, closed the story, opened it and typed one. `unsaved` was 3,000,001, and saving took 1,907 ms instead of 19.

**Cause.** The laptop keeps a story's author over a close, but only storage knew how far that author was saved, and `MemoryStorage` forgets a saved story.

**Fix.** The count is kept with the author. That alone would have caused a stall: after a retryable refusal, a node takes no step that follows steps which the subscription has neither named nor offered.
So a tab that is refused in that position opens the story again. The same could happen to a tab that sends another tab's edits.

**Test.** `reopened-story.test.ts`.
