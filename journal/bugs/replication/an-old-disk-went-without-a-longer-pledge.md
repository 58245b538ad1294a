# An old disk with a pledge in dispute went without a longer one

A home whose folder may be old now takes over all its sources' pledges before it is in sync, even if
another home objects to its own. A reviewer found the bug with random faults aimed at disputes.

**How it showed.** A had a forger's "fined". B and C pledged "guilty", and then "guilty as charged",
which was read. C came back from a copy that was taken between the two. A objected to its pledge, and
C got in sync without the rest. B stopped, and a read gave "guilty". It needs a hostile or cloned
laptop, and a snapshot or copy that no peer can detect.

**The cause.** A complete home whose pledge is contradicted may get in sync without its sources'
pledges, so that two rival pledges can be settled. That is safe if it has all its own votes. But a
restored or unverified home counted as complete too.

**The fix.** `Upstream.isPledged` makes that exception only for a home that is not copying.

**The test.** `CopyingHomeTest.anOldDiskWhosePledgeIsInDisputeStillTakesOverLongerPledges`. The model
cannot show it, since its author has only one step.

**The cost.** Availability, not measured or staged. If two homes have pledged different contents and
one then reboots, it waits until the other two have saved one. If they cannot, the shard needs
`cluster recover --trust-copy`.
