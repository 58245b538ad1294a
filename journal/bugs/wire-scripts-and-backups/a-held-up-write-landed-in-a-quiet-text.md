# A held-up write landed after a later one of the other kind

**Found by** an independent tester, on three real nodes.

**How it showed.** After 102 empty PATCHes, a robot sent a PUT to a paused node, and then one more empty PATCH elsewhere. The node woke, and the PUT landed.
So did a held-up PATCH after an unchanged PUT.

**Cause.** PUTs and PATCHes went [quiet](../../decisions/repeated-puts.md) separately, and neither allowed for the other kind's unrecorded writes.

**A fix that was undone.** In 4c0d92d9, a user's change of either kind woke a text in which their writes of either kind were quiet. That shut the late writes out.
But a tester showed that a robot which sends an empty PATCH between its PUTs then got 412 for every PUT, and likewise the other way round. That needs no fault, so it was worse.

**Fix.** No text goes quiet any more. [Both kinds are counted in one ledger](../../decisions/every-write-counts.md#a-write-that-changes-nothing).

**Test.** `ReplacementTest.aPutThatChangesNothingAndAnEmptyPatch…`. It replaces two expected failures in `HeavyStoryPutTest`, whose fixture has no ledger.
