# A second restore of one backup undid `customer set`

**Found by** an independent tester.

**How it showed.** A customer got every item again, and its replaced secret was back.

**Cause.** `restore` asked only about a restored cluster's archivings, and did not hand the notes that it repeated on to the new folder.

**Fix.** Notes of customers are now treated as archivings are, in both ways.

**Tests.** `CustomersAfterRestoreTest.aSecondRestoreKeeps…`.
