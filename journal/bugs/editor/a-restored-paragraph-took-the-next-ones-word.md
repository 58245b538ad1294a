# Restoring a paragraph deleted the first word of the next

**How it showed.** A paragraph was deleted, and "Former " typed before the next one's "President". Restore selection brought the paragraph back and deleted
"Former ", with no card. A selection without the line break was refused.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** New words stand before the deleted ones at the same place, so they looked like a replacement for the passage. Only wholly new sentences were spared.

**Fix.** If the passage ends a sentence, new words that open the next sentence stay with it, and likewise at its start.

**Test.** "a lost paragraph" in the browser's `history.test.ts`.
