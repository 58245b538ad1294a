# A cold node refused a user's first edit (unchanged)

**Found by** `UserLimitsTest`, and listed by an audit.

**How it showed.** On a node that allows a user 2 ms of its core each second, the first edit was refused. The default is 250, and no case with that is on record.

**Cause.** A cold node can spend such a budget on opening the story.

**Fix.** None in the node. The test takes a new user, up to ten times.

**Test.** None shows it. That test is `UserLimitsTest.theCoresTimeIsCharged…`.
