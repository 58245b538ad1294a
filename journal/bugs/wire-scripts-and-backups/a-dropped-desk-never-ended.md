# A node's death left a dropped desk open for good

**Found by** an independent tester, on real processes.

**How it showed.** A node was killed between the two entries of a change. The customer then got the corrections of all later items of the desk that it had dropped.

**Cause.** Only the request dated the old purchase's end, and the list gave no reason to repeat it.

**Fix.** Each node reads the records every 5 s, if there are any, and ends what is open. Items of those seconds still count as the customer's.

**Test.** `CustomersAfterRestoreTest.aPurchaseThatWasLeftOpen…`.
