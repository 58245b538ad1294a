# A deleted figure takes its comment along

**How it showed.** A 12 with a comment was deleted with Backspace. When the same user pasted another 12 elsewhere, the comment moved to that.

**Found by.** The developer, while [keeping comments with their words](comments-left-their-words.md).

**Cause.** The history does not say which key made a delete, so this looks like a cut and its paste.

**Fix.** None yet. It needs the history to tell a cut from a delete, which is a change of format.

**Test.** `browser/comments.test.ts`, "a deleted figure's comment", which is expected to fail.
