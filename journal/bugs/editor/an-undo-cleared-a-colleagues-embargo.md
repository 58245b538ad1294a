# An undo cleared an embargo that a colleague had set again

**Found by** an independent tester of 0.4.0.

**How it showed.** Eve set an embargo. Ben moved it, and moved it back. Her Ctrl+Z cleared it with no notice, and the story went out.

**Cause.** A field's undo compared values, so it could not tell his from hers.

**Fix.** It is skipped if any colleague's change to the field has arrived since.

**Test.** `crossed-decisions.test.ts`, "an undo leaves an embargo".
