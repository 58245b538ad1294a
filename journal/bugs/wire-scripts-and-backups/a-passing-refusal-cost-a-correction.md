# A second of trouble cost a customer a correction

**Found by** an audit of what the manual admitted.

**How it showed.** Three refusals made any revision give way to a later one, and three tries take 0.7 s. So a receiver that answered 500 for a second, or 401 during a change of its secret, got the later update and never learned that the earlier words were wrong.

**Cause.** One count served every kind of revision. That is harmless for a release or an update, since later words say all that it does. It is not for a correction.

**Fix.** A correction gives way to later words only after 30 s of refusals, and never while the customer refuses other items too and takes none. It still gives way to a hold after three.

We weighed two other rules, by reasoning only. If a correction never gave way, a receiver that chokes on one post would never get the item's latest words. If the skipped correction were posted after the later revision, a receiver that keeps the last post would end with older words, which the promise on order forbids.

**What remains.** A correction is still skipped for its hold when the customers' records are out of reach for 5 s, which is the case that the independent check had met. An old record may not be used to give words, and a hold may not wait. The customer then has the hold, and gets the corrected words when it is lifted. That is now in limits.md.

**Test.** `OutboxTest.aCorrectionGivesWayToLaterWordsOnlyAfterHalfAMinuteOfRefusals`, `.aCustomerThatRefusesEverythingLosesNoCorrection` and `.aRefusedCorrectionHoldsUpNoHold`.
