# One user's two laptops doubled her words, or brought a deleted one back

**How it showed.** After a restore both made " not" again, and the story said " not not" until one saw
that. If the first copy had been deleted meanwhile, the second stayed.

**Cause.** Each recovery drew a random author. And a delete of one copy could not be told from the
removal of a double, so it said nothing of the others.

**Fix.** A recovery's author is a hash of its edits, so the same recovery twice is one set of edits. For
two that differ, all the forms of a character count as one. The author that removes doubles says so in its
first step. Any other delete of the last form that its maker saw takes every form. So somebody who deletes
a double by hand does not delete the word. Notes name every known form, so a second restore loses no link.

**Test.** `recovery.test.ts` ("two laptops of one user", "a deleted word", "a double by hand"),
`recovery-fuzz.test.ts` and `CrossingRecoveriesTest`.

**Cost.** Remade edits carry the time of the user's last edit, since no two laptops share a present time.
Recoveries that differ at all, such as a browser's and a Java laptop's, still show the words twice until the
[mending](crossing-recoveries-swapped-words.md) is saved. Speed was not measured.
