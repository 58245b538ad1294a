# An item that was released after the backup could not be killed

**Found by** an independent tester, from the code.

**How it showed.** After a restore its kill got 422, and customers kept the words.

**Cause.** A kill had to follow a sign-off in the ledger.

**Fix.** It may name the item's `uri`. Every customer then hears of it, with a revision above any that was lost. We did not take a bare unknown id: a lost update's would get 200 and kill an item that nobody has.

**Test.** `WireAfterLossTest.anItemThatTheBackupLacks…`.
