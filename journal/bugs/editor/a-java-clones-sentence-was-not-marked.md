# A cloned Java laptop's merged sentence was not marked

**How it showed.** The clone typed "not" without having seen Cleo's "never", and made its edit again after
hers had arrived. "He never said he would not go." had no mark.

**Cause.** The new edit's stamp says that it had seen everything, and only browsers wrote a claim.

**Fix.** A Java rebase writes the same claim, from what the old edits' stamps had not seen.

**Test.** `RebaseMarksTest` has its bytes, and `remade-edits.test.ts` shows that those mark the sentence.

**Cost.** One annotation, and one more pass over the history, for each such rebase. Not measured.
