# A deleted figure takes its comment along

**How it showed.** A 12 with a comment was deleted with Backspace. When the same user pasted another 12 elsewhere, the comment moved to that.

**Found by.** The developer, while [keeping comments with their words](comments-left-their-words.md).

**Cause.** The history does not say which key made a delete, so this looks like a cut and its paste.

**Fix.** The page [notes where a short paste came from](../../decisions/paste-notes.md), which needed no new format after all.

**Test.** `browser/comments.test.ts`, "a deleted figure's comment".

**Since then** [a comment follows ids](../../decisions/comments-follow-ids.md), and the code that compared words is deleted. Its tests are in the two files called `moved-comments.test.ts`.
