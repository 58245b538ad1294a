# A caret went to a row that was added above it

**How it showed.** Ben meant "1," for 300, and it went before the 100 of a row that Ana had just pasted.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** A caret sticks to the character on its left, which at a paragraph's start belongs to the paragraph before.

**Fix.** A caret that was put at a paragraph's start passes any line breaks that come before that paragraph. One that got there by typing does not, since that could split its run.

**Test.** `chosen-places.test.ts`, "a caret at a row's start".
