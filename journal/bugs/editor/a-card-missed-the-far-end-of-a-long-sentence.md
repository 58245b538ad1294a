# A card missed the far end of a long sentence

**How it showed.** A study judged every edit of a story of 110,000 characters, and compared that with the review's search. Two of its 51 cards lacked steps: the search filed 5,270 clashes of 5,272.
In a small case the card began 3,000 characters too late, and left one writer out. A screen that got the same edits in another order had the whole card, so a check made on one screen did not close it on the other.

**Cause.** A new edit reads 512 characters each way, and goes on to 8,192 only if it finds no unaware edit. If it did find one, it had that author's other edits judged, and nobody else's.
An earlier edit by a third writer, further along the same sentence, relied on the later one to find it.

**Fix.** If the reading was cut, every author whose steps the new edit had not seen is considered. Up to 64 such steps are simply judged. For more, the sentence is read to its limit once, to see whether that author is in it.

**A first try** did that for authors who had already been judged in the same round. It raised the work for 1,200 overlapping cuts from 58 reads for each deleted character to 564. Leaving those authors out brought it back to 58.

**Test.** `long-sentence-cards.test.ts`, which failed before. The study's story now has all 5,272.
