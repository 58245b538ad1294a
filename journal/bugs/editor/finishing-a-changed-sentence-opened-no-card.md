# Finishing a sentence that a colleague had just changed opened no card

**Who found it.** An independent tester of the page.

**How it showed.** The caret stood after "The minister said he would". A colleague changed "said" to "denied". Typing " not resign." opened no card, though promise 27 says that it does.

**Causes.** There were three. A caret after a last space or tab was in no sentence. Only the first key made a claim, and a space changes no sentence. And the page forgot a colleague's change after 3 s.

**Fix.** The page keeps each colleague's first step since the caret was placed, for as long as it stays. Keys go on claiming until one is more than a space. A caret between two sentences claims the changes to both, and the edit's place decides which count.

**Test.** `blind-edits.test.ts`. The tester's three scenes showed it before, and pass.

**A fourth cause.** A tester of that fix pressed End 0.3 s after the change, with the caret already there, and again got no card. Any such key, a click or a focus counted as having read the sentence.
One that leaves the caret where it was now counts only for changes that have been on the screen for a second. Its test had been an expected failure. A caret that really moves still starts afresh, as promise 27 says.
