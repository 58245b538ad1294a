# Bold spread over a colleague's words

**Fixed for the page.** Ana pressed Ctrl+B at a paragraph's end and typed, while Ben typed there too. His words became bold. Turning bold off did the reverse.

**Found by.** An independent tester with two browsers.

**Cause.** A mark grows up to the character that followed it when it was made, and his words landed before that.

**Fix.** When the page marks words that it has just typed, it types a space after them, makes the mark, and deletes the space. The mark then ends at that tombstone. Words that are added later go before it, and a colleague's simultaneous words go wholly before or after her run.
The rule for marks and their format are unchanged. It costs two steps each time a style begins or ends at the caret.

**Test.** `crossed-styles.test.ts`, with the two names in both orders.
