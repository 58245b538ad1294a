# `cluster recover` from a stale disk gave a customer every item (partly open)

**Found by** an independent tester of our fixes.

**How it showed.** The one disk that was left lacked that customer's record, and had others.

**Cause.** Only empty records counted as lost.

**Fix.** Each `customer set` also puts the number of records in the orders, and fewer than that count as lost. A lost change of a record is still not noticed.
Nor is anything in the tester's own case of three nodes, where the orders were on the same two disks. That cluster is just like one in which the customer never had a record, and is owed every item.

**Tests.** `CustomersAfterRestoreTest.aCustomerWhoseRecordARebuild…`. `norDoesItIfEveryDisk…` is expected to fail.
