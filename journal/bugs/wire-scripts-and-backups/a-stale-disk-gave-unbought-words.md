# `cluster recover` from a stale disk gave a customer every item

**Found by** an independent tester of our fixes.

**How it showed.** The one disk that was left lacked that customer's record, and had others.

**Cause.** Only empty records counted as lost.

**Fix.** The first fix counted the records in the orders. It missed a lost change of a record, and the tester's own case, where the orders were on the same two disks.
Now nothing tries to notice a lost record. After every loss [words wait for an admin](../../decisions/the-wire-waits-for-an-admin.md), and `confirm` puts back a record that only the operator's folder has.

**Tests.** `CustomersAfterRestoreTest.aCustomerWhoseRecordWasLostWithEveryDisk…` was expected to fail, and passes.
