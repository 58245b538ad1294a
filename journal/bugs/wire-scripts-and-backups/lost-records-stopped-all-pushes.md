# Once customers' records were lost, no words were pushed

**Found by** an independent tester of our fixes.

**How it showed.** Kills were pushed, but no release or correction, even after `customer set`.

**Cause.** [That day's fix](lost-customers-got-everything.md) delayed words for any user with no record, and a deliverer fetches items as one. Its test only polled.

**Fix.** The deliverer is exempt, since its permits go by the records.

**Tests.** `EntitlementTest.aDelivererFetchesWords…`.
