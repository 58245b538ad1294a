# A second archiving opened a line's sign-offs

**Found by** two independent testers, with no fault.

**How it showed.** An open story was archived, its successor restricted, and that archived too. For half a second, or
until a killed command was run again, an outside editor could read embargoed words under the first id.

**Cause.** While the latest story had no list, nodes fell back to the story asked for and the first, and skipped those between.
Requests and sockets each had their own version of that rule.

**Fix.** Both walk back through `ArchivedStories.lineOf`, which is every story of the line that has been open. That costs an open line
one small read for each of its stories.

**Test.** `ArchiveTest.anUnfinishedSuccessorTakesNobodyAndItsLineKeepsItsListAndItsItems`.
