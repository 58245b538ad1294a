# A correction before `confirm` stopped nothing

**Found by** the author of [the wait for an admin](../../decisions/the-wire-waits-for-an-admin.md), who listed it as a cost.

**How it showed.** After a restore an editor corrected a toll. Until an admin confirmed, customers got neither the correction nor a hold, and went on using the wrong toll.

**Cause.** The hold that stands in for a correction has the correction's revision. A buyer would have kept that hold and ignored the correction, so none was given.

**Fix.** [An interim hold](../../decisions/an-interim-hold.md), whose revision is below all that was signed since the loss.

**Tests.** `EntitlementTest.aCorrectionBeforeConfirmStopsTheWrongWords`, which had been expected to fail, and the test after it. `CustomersAfterLossesTest` demands that no customer who has caught up uses words that were corrected since the loss. `ConfirmTest` has it on real nodes, polled and pushed.
