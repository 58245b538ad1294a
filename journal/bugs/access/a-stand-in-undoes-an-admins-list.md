# Without receipt keys, a late laptop undid an admin's list

**Found by** an independent tester of our fixes.

**How it showed.** `…/access` named nobody while two could read. And seconds after an admin had set the list, only one user was left on it.

**Cause.** Stand-ins were shown by what they had in common. And a laptop that the new list admitted got a stand-in, which admitted only those whose laptops had the lost record.

**Fix.** Stand-ins are shown as one list, as `archive` already took them. Beside a true list, a stand-in binds only by the lists that it quotes. So each user gets the lesser of the two lists, as with keys.
We had thought that a node must know which list is newer than the restore. It need not, since no lie can widen a true list of any age.

**Tests.** `RemovedUserTest.withoutKeysAListThatIsSetAgain…`, `withoutKeysEachGetsTheLesser…` and `heDoesOnceHeIsAddedAgain`. `ArchivingOracleTest.allWhoStandIn…` covers what is shown.
