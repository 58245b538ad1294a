# Undone bold stayed on what a colleague had typed at its end

**How it showed.** Ana made "no" bold, Ben typed "thing", and her undo left "thing" bold.

**Found by.** An independent tester, from public reports about other editors.

**Cause.** The mark grew, and the range in the undo history did not.

**Fix.** That range grows in the same way, up to a line break.

**Test.** `chosen-places.test.ts`, "undoing bold".
