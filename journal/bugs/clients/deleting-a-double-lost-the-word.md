# Deleting a doubled word by hand lost the word

**How it showed.** A reviewer staged two ways. After a restore the story said " not not". Cleo deleted the
first while Ana's laptop deleted the second, and neither was left. Or Cleo's laptop showed a lost word beside
its copy, and she deleted either before her own recovery, which then deleted both.

**Cause.** A mending only ever took forms away. A recovery made every delete again on all the forms.

**Fix.** `FormDeletes` says whether a delete took the last form that its maker saw. A recovery makes only
those deletes again. If no form is left and there was no such delete, the writer's laptop types the word again.

**Test.** `mending.test.ts`, and `CrossingRecoveriesTest.whoeverDeletesADoubleByHandLosesNoLetter`.

**Cost.** Such a laptop reads the history once for each delete of a character that has several forms. Speed was
not measured.

**Still open.** The word is missing until its writer's laptop next has the story open ("though its writer has left",
expected to fail). The two deletes are unaware of each other, and no laptop may type in another user's name. So only
leaving every double to a person could prevent it, and two persons could still delete one each.

## Stamps that named too little

A delete's stamps now name every form that its maker had, and a laptop removes a last form only on that evidence.
Before, a mending guessed what a stamp had left out, and each guess had a hole.

**How it showed.** Reviewers staged a word that went altogether: in a crowd of more than 16, where a stamp names
four bursts; and when its double arrived over 400 characters from somebody who was deleting key by key. Three
more ways were found by reading, and then staged: the double was the end of a burst that came back; the copy had
arrived and its notes had not; or two people each deleted one double, which took a third copy too.

**Cause.** A stamp says what its author had *at least*. Recoveries and mendings took "not named" for "not had".

**Fix.** All forms of a character are by one user. Once that user has written notes, a delete of her words names
the latest step of each of her authors (`UnnamedForms`), in browsers, Java laptops and PUTs alike. A recovery's
first step is an empty note, so whoever has a copy knows to do that. If 16 names are too few, the stamp is full
of that user, and such a delete takes no other form. Nor does one whose maker had a form and did not know it
to be deleted.

**Test.** In `mending.test.ts`: "before her recovery stays", "if its double is far", and the five after `thinned`.
In Java, `CrossingRecoveriesTest.whoeverDeletesADoubleByHandLosesNoLetter` in a busy story, and
`PlanBuilderTest.aDeleteInABusyStoryNames…`.

**Cost.** One more step for each recovery. A delete of a recovered user's words reads her authors, and is
stamped if she has typed since the last. If she has had 16 authors in the story, a word that is deleted just as it
is copied can stay, marked. Deletes by older clients are believed too, so in a crowd they can take a word.
Speed was not measured.

**Still open,** on the safe side. A crowd's stamp may leave out a colleague's delete of the other double, and a
third copy then stays, marked ("deleted in turn", expected to fail). Naming everybody who has deleted the user's words
would fill the stamp in the same crowd. Of 12,000 random runs with doubles deleted by hand, half of them in a crowd,
none lost a letter and one kept a deleted letter.

| Also considered | Why not |
| --- | --- |
| Doubting a stamp if a crowd was at work beside it | That was the first fix. A recovery could not use it, since it would bring back words that were deleted before the restore. And words that were deleted on purpose stayed. |
| A note beside each delete of a double | It is a step, so every caller that counts a transaction's steps would have to know of it. Nodes would have to follow links between forms for a PUT. |
| Never deleting a last form | Every word that was deleted after the backup would come back, if its writer recovered first. |
