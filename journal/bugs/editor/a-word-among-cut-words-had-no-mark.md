# A word that was put back, or typed, where a colleague had cut others had no mark

The page now looks at a colleague's deletes at the very place of an edit that touches no word. For an undo it also looks at the word on each side.

**Found by** a tester of the clients, in Chromium, with no fault. In "found not guilty of murder but guilty of fraud", Ana cut "not ". Ben then cut
"guilty of murder but ", and Ana pressed Ctrl+Z. "Smith was found not guilty of fraud." had no mark. Nor had " not", typed 0.3 s after Ben had cut
the words on both sides of her caret. Both break promise 27.

**Cause.** A word that is added with its space touches no other word, so the range to look at was empty. So it was for a caret between
two sentences. Nothing was looked for in an empty range, though the colleague's deleted characters lay exactly there.

**Tests.** `clash-marks.test.ts` in the browser: "an undo that puts a word back…" and the two after it.

**Cost.** More undos are marked: also one that only takes away a word beside which a colleague has since written.
