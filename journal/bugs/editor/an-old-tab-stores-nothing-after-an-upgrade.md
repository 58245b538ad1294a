# After an upgrade, a tab of 0.3.0 or earlier cannot store keys (open)

**Found by** an independent tester, at 42f9f8a8, for 0.1.0. An audit found the same for 0.3.0.

**How it showed.** It began once another tab had loaded the new editor. The page said so. A tab of 0.1.0 could not send its keys either, and that part has not been traced.

**Cause.** The new editor raises the database's version, and IndexedDB then refuses the old tab. Format 3 does so on purpose, since an older editor remakes a clone's edits in a way that can double their words.

**Fix.** None was tried, since the old tab's code is released. A new editor would have to use another database, and keep taking over what old tabs write to the first.

**Test.** `logs.test.ts` has it as a known bug.
