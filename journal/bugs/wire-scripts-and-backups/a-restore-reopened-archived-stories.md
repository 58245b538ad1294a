# A restore without the old folder reopened archived stories, and only said so

**Found by** reading the manual for defaults that do harm.

**How it showed.** Archivings since the backup are in the old cluster's folder. Without it, `restore` printed a warning and went on, and those stories were open to every reader.

**Fix.** At a terminal, `restore` now asks before it writes anything. `confirm` also asks whether each `archive` has been repeated.

A script's restore still goes on. Losing that folder is the usual case when a site is lost, and scripts that restore must keep working. No token is valid after a restore, so nobody can read the story until the operator issues some.

**Test.** `ConfirmTest.aRestoreWithoutTheOldFolder…`.
