# Undoing a move took back a colleague's correction

**How it showed.** Ana moved "Smith was found not guilty." to the end. Ben deleted "not " there. Ana undid the
move, and the old wording was back with no mark. So it was after a paste over the whole text. A tester of the
clients found it.

**Cause.** The undo deleted the copy that Ben had changed, and typed the old words again elsewhere. The review
compares only changes to one sentence, and Ben's stayed where the copy had been.

**Fix.** `revised-passages.ts` notes how much each paste, move, restore, undo or redo wrote, if that is 8 characters
in a row or is what was last cut. Reversing that step is refused, with a notice, if it would now delete less, since
somebody else has then deleted some of it. For a move, or a paste over a passage, it is also refused if they typed in it.

**Test.** `web/test/browser/exact-deletes.test.ts` ("an undo is refused if…"). `editor.test.ts` checks that a writer
who is alone is never refused.

**Cost.** The user can no longer undo that step or any before it, even if the colleague only corrected a plain paste.
History still works. Keys typed within half a second of a paste are now an undo step of their own. No format changed.

**Not covered.** Words that were typed key by key are undone as before, and marked where the colleague's change lies.
That is [not always enough](undo-of-a-copy-brought-back-old-wording.md).

**Not chosen.** Marking all that the undo puts back would still revert the correction, and would mark a whole story
after a paste over it.
