# A customer had everything unnoted, and then missed its kills

**Found by** a second reader of the fixes, from the code.

**How it showed.** A customer with no record polled while a triple was down. After its first record, the kill of an item that it had was left out.

**Cause.** The mark that it had had everything was on that triple, and the failed write was ignored.

**Fix.** The mark is then saved as an order, which needs no particular homes. If that fails too, the items are delayed.

**Test.** `DeliveryWithoutATripleTest.theFirstRecord…`.
