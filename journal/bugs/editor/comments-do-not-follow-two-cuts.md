# Comments do not follow two kinds of cut

**How it showed.** A comment on 110 lost its words when that cell and the next were cut from the middle of a row and pasted. So did one on Smith, when He was typed in its place before the paste. An earlier build followed both.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** The rule for tables spares the tab, so the deleted text is 110120, which is not in the paste. And [a short passage whose place is taken](comments-left-their-words.md) counts as replaced.

**Fix.** A cut and a paste are compared without their tabs and line breaks. And the page [notes where a short paste came from](../../decisions/paste-notes.md).
The same note lets a comment follow a single digit, which no build had done, since one character's cut is no transaction.

**Test.** `moved-comments.test.ts`, and `page/comments.test.ts`, "two cells" and "a name that is cut".

**Since then** [a comment follows ids](../../decisions/comments-follow-ids.md), and the code that compared words is deleted. Its tests are in the two files called `moved-comments.test.ts`.
