# A restore undoes a member's promotion

**Open.** The fix for [a reader who returned his lost grant](../../decisions/lost-lists.md) caused it. That fix stays, since a leak is worse than a refusal that an admin can mend.

**Who found it.** An independent tester, with the Java client, the npm client and Chromium.

**How it shows.** The backup has Ben as a reader, and he was made a writer since. His laptop returns that list to a story that nobody has changed, and he may still only read.
If the story was handed over to him, nobody but an admin can manage it.

In one of 33 such stories, a browser's own words had not come back after 25 s. That run had not waited for "Saved", so they may have been unsaved, and refused for this reason. It was not traced.

**Cause.** By reading: `Subscriber` drops the laptop's version when its catch-up begins, so `SubscriptionAccess.prepareFor` takes every story for changed.
Keeping the version is not enough. A reader could catch up with the new words and open the story again, and it would then seem unchanged.
So a member must be asked for lost records before he is admitted. We have not tried that.

**Test.** `RemovedUserTest.butHeDoesIfItHasNot` is expected to fail.
