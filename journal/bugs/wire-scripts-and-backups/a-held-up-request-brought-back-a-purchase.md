# A held-up request brought back an old purchase

**Found by** an audit, and shown by an independent tester.

**How it showed.** A proxy held one change of a customer's record, and let it go after a later one.

**Cause.** The request did not say which record it replaced.

**Fix.** It needs that record's tag in `If-Match`. A tag never comes back.

**Test.** `DeliveryTest.aRecordIsReplacedOnly…`.
