# A restore undid `customer set`

**Found by** an independent tester, from the code.

**How it showed.** A customer whose first record came after the backup got every item again. Others got back an old URL, or a leaked secret.

**Cause.** Only the cluster had the record.

**Fix.** The command notes it in the cluster's folder, as `archive` does, and `restore` repeats those from after the backup began. A change over HTTP, or from a folder that is lost, is still gone, like any other write after the backup.

**Test.** `CustomersAfterRestoreTest`.
