# An item that was killed under embargo went out

**How it showed.** Two editors updated an embargoed item at once, and one later killed it. The desk
said "killed". When the embargo ended, customers got the other update. A hold did the same.

**Cause.** Only a sign-off's direct followers could withdraw it, but a kill follows just one branch.

**Fix.** `Revision` compares every two sign-offs of an item. A hold or a kill stops all that is
under embargo, and an update that crossed it and would end the embargo. Higher revisions stop lower
ones, and a correction stops an update beside it. A first idea, that a hold stops all that does not
descend from it, was dropped: after two holds had crossed, no release could ever have gone out.

**Test.** `FeedTest`: `whatFollowsOneOfTwoUpdatesThatCrossedUnderEmbargoWithdrawsBoth` and the three
after it.

**Cost.** A record has the node's time, `takenAt`, in place of `withdraws`. Decoding an item that
had an embargo takes up to n² comparisons. Not measured.
