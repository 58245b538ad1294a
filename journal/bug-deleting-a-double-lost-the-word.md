# Deleting a doubled word by hand lost the word

**How it showed.** A reviewer staged two ways. After a restore the story said " not not". Cleo deleted the
first while Ana's laptop deleted the second, and neither was left. Or Cleo's laptop showed a lost word beside
its copy, and she deleted either before her own recovery, which then deleted both.

**Cause.** A mending only ever took forms away. A recovery made every delete again on all the forms.

**Fix.** `FormDeletes` says whether a delete took the last form that its maker saw. A recovery makes only
those deletes again. If no form is left and there was no such delete, the writer's laptop types the word again.

**Test.** `mending.test.ts`, and `CrossingRecoveriesTest.whoeverDeletesADoubleByHandLosesNoLetter`.

**Cost.** The word is missing until its writer's laptop next has the story open. Such a laptop reads the
history once for each delete of a character that has several forms. Speed was not measured.

## Stamps that name too little

**Cause.** What a delete had seen is read from stamps. In a crowd of more than 16 a stamp names four bursts, and a
delete that went on from the last had no stamp. A mending took "not named" for "not seen", and deleted the other double.

**Fix.** A mending keeps a form that a crowd's stamp may have left out. Once a story has a recovery's notes, a Java
laptop's or a script's delete is stamped if any burst has arrived since its last. A first try doubted a
recovery's own deletes too, and seed 3314 of the Java fuzzer brought a deleted letter back.

**Test.** "in a busy story" and "goes on from its last" in `mending.test.ts`, and their twins in
`CrossingRecoveriesTest`.

**Cost.** In such a crowd, a word that is deleted just as it is copied or mended can stay, or be typed again once.
A recovered story has a few more stamps. Speed was not measured.

**Still open.** A *recovery* believes a crowd's stamp, so a double that its user deleted while her laptop waited to
recover takes the word. Doubting it there would bring back words that were deleted before the restore, which is far
more common. "before her recovery stays", in `mending.test.ts`, is expected to fail.

A browser's delete that goes on from its last, within a burst's 10 s, gets a new stamp only for what has arrived
within 400 characters. So a double that arrives further off counts as unseen, and a mending deletes the same letters
from it: "not guilty" was left as "guilty". "if its double is far", in `mending.test.ts`, is expected to fail, and its
twin with a near double passes. No fix has been tried.

By reading, a stamp can also leave out the end of a burst that came back. That has no test.
