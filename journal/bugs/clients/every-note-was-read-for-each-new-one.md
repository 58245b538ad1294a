# Every laptop read all notes of recoveries whenever one arrived

**How it showed.** Reading the code, and then in a test. It needs no restore: a reporter who keeps
sending notes gives everybody in the story work that grows with their square.

**Cause.** Each note set off a search for the user's doubled words, whoever wrote it.

**Fix.** Only the user's own notes do, or those of somebody whose lost words she had deleted.

**Test.** `restored-cluster.test.ts`, "a colleague's notes are not all read again". The same change in
Java has no test of its own.

**Cost.** None known.
