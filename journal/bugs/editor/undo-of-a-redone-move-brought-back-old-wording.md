# A move that was redone, or had another paste in it, is not known for a move

Open. A tester of [the second fix to undo](undo-of-a-copy-brought-back-old-wording.md) found three ways, in Chromium and in Firefox.
In each, Ana moves "Smith was found not guilty.", Ben changes the copy, and her undo puts the original back with no mark.

- She copies, pastes and deletes, undoes both steps and redoes them. Ben deletes "not ". The original is back, and his corrected copy stays.
- She pastes something else between that paste and the delete, as when she gathers two sentences before she deletes either. The end is the same.
- She cuts, pastes, undoes and redoes. Ben types "It is untrue that " before the copy. The copy goes, and only his stranded words are marked.

The last also happens to a copy that she typed key by key. That has no test of its own.

**Cause.** `revised-passages.ts` remembers only the last paste, and loses its place when that paste is undone. A redo is not taken for a paste,
so its step does not note where the copy is.

**Test.** Three expected failures in `exact-deletes.test.ts`, "…are still known for a move".

**Not attempted.** There was no time left to test a fix. A redo could carry the note of the step that it repeats, and the editor could
remember several pastes.

**What held.** In both browsers, the three moves that the fix covers were refused. They were undone when Ben had only written on another line,
or added a sentence or a line beside the copy. A writer who was alone could undo and redo them.
