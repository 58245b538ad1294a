# After a second restore, an outsider opened a story

**Found by** an independent tester of our fixes.

**How it showed.** A reader got words that were written since.

**Cause.** [That day's fix](a-removed-user-returned-his-grant.md) repeated the present list only if no such repetition stood. But the returned record replaced that one.

**Fix.** The list is repeated unless it still stands afterwards.

**Tests.** `RemovedUserTest.norDoesAnOutsiderOpenIt…`.
