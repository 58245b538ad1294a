# An abandoned sale undid a later `customer set`

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** A script's POST that added a desk went to a paused node, and was given up. `customer set` with the old desk then succeeded. When the node woke, the customer had both desks.

**Cause.** A write that changed nothing stored nothing, and so left the tag valid. The provider's name and the topics had the same mistake.

**Fix.** `Conditions.callsForWrite` is the one rule for all three: a request with the present tag is always written, and so ends that tag.

**Test.** `DeliveryTest.aWriteThatChangesNoSettingStillEndsItsTag`.
