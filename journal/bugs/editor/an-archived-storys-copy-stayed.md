# An archived story's copy stayed in an online browser

**How it showed.** A reader opened a story, and went back to the list. An operator archived it, to remove cut words. The browser kept its copy, with those words, until that story was opened again.

**Cause.** The list asks for each copy's access list, and opens only those that get 404. An archived story's list can still be read, since it governs the sign-offs.

**Fix.** That answer now has `archived`. The list then opens the story, and erases the copy by the story page's own rule: not with unsent edits, not if it is from before a restore, and not for an admin.

**A wrong guess.** We first waited for a 403, which only a read of the words gets. Asking for those would have put a false read in the audit for every copy.

**Test.** `archive.test.ts`, "the story list erases", which failed before.
