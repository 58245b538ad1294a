# A word that was being composed got doubled letters

**How it showed.** Two edits arrived together, one earlier in the story and one beside the word. The
story read "not guiguilty".

**Cause.** The guard compared the replica's positions with the editor's caret. In the middle of a
slice of edits, the replica is ahead of the editor.

**Fix.** The caret is pinned to its character.

**Test.** `web/test/browser/exact-deletes.test.ts`, "survives that word when it comes together with
an earlier edit".

**Cost.** Speed was not measured. No format changed.
