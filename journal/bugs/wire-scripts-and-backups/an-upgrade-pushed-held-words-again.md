# After the upgrade, a release was pushed again after its hold

**Found by** an independent tester.

**How it showed.** A customer got a release and its hold from 0.2.0, and then both again.

**Cause.** 0.2.0 left no claims, so the hold seemed never to have been posted.

**Fix.** New sign-offs have the format 3, and any older one counts as claimed. We weighed dating the upgrade instead, which needs a clock and agreement between nodes. A customer that is behind at the upgrade gets only the last of an item's older revisions.

**Test.** `PushPermitsTest.aReleaseIsNotPostedAfterAHold…`.
