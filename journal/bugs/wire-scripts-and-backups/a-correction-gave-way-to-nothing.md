# A correction gave way to an update that was never pushed

**Found by** an independent tester.

**How it showed.** A customer was down while its item was corrected, and then updated on another desk. It bought that desk too, and was pushed neither.

**Cause.** Its outbox was filled by the old purchase, and its permits went by the new one. And the update's claim, for all but those who were behind, counted a customer who had not bought it yet.

**Fix.** A permit names each customer's next revision, which enters the outbox in the place of one that is left out. A claim now covers only those who were ready.

**Tests.** `PushPermitsTest.aCustomerThatBuysMore…` and `aRevisionThatGivesWay…`.
