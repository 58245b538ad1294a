# Comments left their words

**How it showed.** A comment on 12, which was typed over with 14, moved to a 12 that was later pasted elsewhere. A comment on a paragraph of 367 characters did not come back with it from History.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** Any delete counted as a cut. The search for returned words used the comment's quote, which ends in an ellipsis after 300 characters.

**Fix.** Words of under 16 characters were replaced, and not cut, if their deleter's next words took their place. A long passage is looked for as it read when it was deleted, and failing that by its opening.

The history does not say which key made a delete. So a figure that is deleted with nothing in its place, and then pasted by the same user, still counts as moved. One that is cut, replaced and then pasted loses its highlight, and its comment says that the words were deleted or moved. [Notes on pastes](../../decisions/paste-notes.md) later cured both.

**Test.** `comments.test.ts`, "a comment on a figure" and "a comment on a long paragraph".

**Since then** [a comment follows ids](../../decisions/comments-follow-ids.md), and the code that compared words is deleted. Its tests are in the two files called `moved-comments.test.ts`.
