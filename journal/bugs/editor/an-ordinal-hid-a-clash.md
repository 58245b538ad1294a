# An ordinal's stop hid a clash

**Fixed for common ordinals and abbreviations, and [open](../../../docs/known-issues.md#merges-that-read-wrongly) for the rest and for quotations.** Two unaware changes to "Er starb am 3. Oktober in Bonn" got no card.

**Found by.** A reviewer of the promises.

**Cause.** The page took the stop for the end of a sentence, since it knew only English abbreviations.

**Fix.** A short figure after an article or a preposition such as "am" is an ordinal, and the list has common abbreviations of a dozen more languages. Taking every figure's stop for an ordinal would join "The toll rose to 12." to the next sentence.

We did not change quotations. Whether a stop is inside one depends on the whole paragraph, so no stop would be a firm end, and every key's review would have to read its paragraph.

**Test.** `sentences.test.ts` and `open-page-faults.test.ts`.
