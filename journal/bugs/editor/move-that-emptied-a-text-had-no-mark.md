# A move that left the headline empty lost a colleague's correction, with no mark

The cuts in a text are now followed even if it has no sentence left.

**Found by** a tester of [the fix for moves to the headline](move-to-the-headline-had-no-mark.md), in browsers. Ben
cut the whole headline, "Police say Smith is not a suspect.", and pasted it into the body, while Ana deleted "not"
offline. No screen had a mark, and the sign-off did not warn. So it was from the note to the headline.

**Cause.** Cuts were followed only around the sentences that a scan examined, and an empty text has none.

**Fix.** A scan that finds no sentence follows the cuts of the whole text.

**Test.** `browser/clash-marks.test.ts`, "which left it empty". It had no mark before the fix.

**Cost.** The deleted pieces of an empty text are read, as they were once it had one letter. Speed was not measured.
