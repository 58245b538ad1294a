# The tag of a customer's lost record came back

**Found by** an independent tester, as a lead from reading. We staged it on real nodes.

**How it showed.** After `cluster recover`, a new record had the tag of a lost one. So an `If-Match` from before the loss could replace a record that its sender had never seen.

**Cause.** A tag was the record's place in a ledger, and a loss frees places.

**Fix.** It also has a hash of the record.

**Tests.** `CustomersAfterRestoreTest.theTagOfALostRecord…` failed first.
