# The feed lists a killed item's headline

**Found by** an independent tester, on three unchanged nodes of 0.4.0. **It is open.**

**How it showed.** A flash, which is only a headline, was killed `withoutHeadline`. A customer that first polled three seconds later was listed the release with its whole headline. Only its URLs gave 410.

**Cause.** The feed lists each sign-off with all its fields.

**Why it is open.** Two promises meet. Customers get no killed words, and nothing of a listed item ever changes but `followedBy`, `conflictsWith` and `withdrawn`. Blanking the fields, as a purge does, keeps the first and breaks the second. Leaving the release out breaks the promise that the feed misses no sign-off. Blanking is the smaller harm, but it changes a published promise.

**Test.** `EntitlementTest.aCustomerThatFirstPollsAfterAKillIsNotListedTheKilledHeadline`, which is expected to fail.
