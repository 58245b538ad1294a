# The feed lists a killed item's headline

**Found by** an independent tester, on three unchanged nodes of 0.4.0. **It is open.**

**How it showed.** A flash, which is only a headline, was killed `withoutHeadline`. A customer that first polled three seconds later was listed the release with its whole headline. Only its URLs gave 410.

**Cause.** The feed lists each sign-off with all its fields.

**Why it is open.** Two promises meet. Customers get no killed words, and nothing of a listed item ever changes but `followedBy`, `conflictsWith` and `withdrawn`. Blanking the fields, as a purge does, keeps the first and breaks the second. Leaving the release out breaks the promise that the feed misses no sign-off. Blanking is the smaller harm, but it changes a published promise.

**No way keeps both.** Let one customer poll before the kill, and another first poll after it. The second must be listed the release (promise 19), with the same `fields` as the first got, since those never change. So either both get the headline or neither does.
Neither is possible only if the feed never lists a headline, slug or note. That takes published members from every program that reads the feed, and changes each item that has already been listed. Nor can the release be called `withdrawn`, since a customer has had it.

**Test.** `EntitlementTest.aCustomerThatFirstPollsAfterAKillIsNotListedTheKilledHeadline`, which is expected to fail.
