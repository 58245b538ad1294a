# Without receipt keys, a late laptop undoes an admin's list (partly open)

**Found by** an independent tester of our fixes.

**How it showed.** `…/access` named nobody while two could read. And seconds after an admin had set the list, only one user was left on it.

**Cause.** Stand-ins were shown by what they had in common. And a laptop that the new list admits gets a stand-in, which stands beside that list.

**Fix.** The first is fixed: they are shown as one list, as `archive` already took them. For the second, a node must tell that a list is newer than the restore. Setting the list again mends it.

**Tests.** `RemovedUserTest.withoutKeysAListThatIsSetAgain…` is expected to fail. Only `ArchivingOracleTest.allWhoStandIn…` covers the first.
