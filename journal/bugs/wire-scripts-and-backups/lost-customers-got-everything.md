# Customers whose records were lost got every item

**Found by** an independent tester, who damaged a backup.

**How it showed.** After `cluster recover`, a buyer of sport got an item of no desk. Three lost disks would do the same.

**Cause.** A user with no record gets everything, and the rebuilt records were empty.

**Fix.** If a rebuild leaves no records where the orders say that there were some, the wire's repair enters that fact in them, so backups have it too.
A user with no record then gets every hold and kill, and words are `delayed` until its `customer set`. Denying all would have cut off kills.
The cost: in such a cluster every later customer needs a record too, since nobody knows who had one.

**Tests.** `DamagedBackupTest.customersWhoseRecordsAreGivenUp…`.
