# A test undid for ever

**Found by** the suite, whose first stage had not ended after 16 minutes. Vitest's timeout cannot stop a loop that never yields.

**Cause.** Two tests in `formatted-undo.test.ts` undid until the history was empty. Undo had come to do nothing when only empty steps are left, such as a letter that was typed and deleted.

**Fix.** They undo until no step would change anything, and then also demand the first text and formatting. At the same time, the editor was changed to hand out the empty steps again, and either change alone ends the loops.

**What is left.** The suite has no limit of time for a part, so such a loop still holds it up.
