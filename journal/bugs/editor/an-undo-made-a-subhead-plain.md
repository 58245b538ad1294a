# An undo made a subhead plain

**Found by** nobody on record. It followed [the fix for undo](two-undos-flattened-a-figure.md), before any release.

**How it showed.** Undoing an Enter and a delete before a subhead made it plain.

**Cause.** A cut recorded a style for each paragraph that it touched, even an empty one.

**Fix.** An empty paragraph records none.

**Test.** `formatted-undo.test.ts`, "a subhead keeps its style".
