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

**Still open.** What a delete had seen is read from stamps, which may name too little. A browser's stamp names
whatever is near. A Java laptop's or a script's names four bursts in a crowd, and a Java delete that goes on
from the last has none. Its delete of a double then takes the word. In the same way its delete of the only
form, just after a mending, could be undone once. Believing no short stamp would bring back words that
browsers have deleted. "in a busy story", in `mending.test.ts`, is expected to fail.

A laptop also deletes whatever a colleague's notes call a copy of that colleague's lost words, if its user had
deleted those. It no longer has the words to compare. "a colleague's false copy" is expected to fail.
