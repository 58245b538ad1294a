# Two refused corrections held up the next ones

**Found by** an independent tester, on real nodes.

**How it showed.** A customer answered 400 to one correction of each of two items. It would have taken the next correction of each, but neither was posted in 110 s.

**Cause.** [A correction does not give way to passing trouble](a-passing-refusal-cost-a-correction.md), since later words may not say that the earlier ones were wrong. Two refused items, with nothing taken, look just like such trouble.

**Fix.** That reason does not hold if a later correction is waiting. So it then gives way after 30 s of refusals, whatever else is refused.

**Cost.** A customer that refuses everything for over 30 s, with a status that does not mean "busy", gets only the last of an item's waiting corrections.
An *update* behind two refused corrections still waits until the customer takes any other item. A cap on that wait would bring the first bug back.

**Test.** `OutboxTest.twoRefusedCorrectionsGiveWayToTheNextCorrectionOfEach`.
