# `cluster recover` left a damaged restricted story open

**Found by** the author of checked backups, by reading.

**How it showed.** After the story was given up, `…/access` said that it was restricted, and all staff could read what was written in it next.

**Cause.** Nodes enforce the records in the story, which went with its words. That route shows their copy beside it.

**Fix.** The write that moves a story aside also leaves it the records of its copy, and the reverse. If both are unreadable, they get a record that admits only admins.
Laptops can still return their words. Adding the records after the rebuild would have left a moment with none.

**Tests.** `DamagedBackupTest.aRestrictedStoryThatIsGivenUp…`.
