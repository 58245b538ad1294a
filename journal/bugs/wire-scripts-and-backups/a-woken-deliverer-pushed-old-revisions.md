# A deliverer that woke from a pause pushed old revisions

**How it showed.** CI failed with posts 1, 1, 2, 3, 2, 3. A reviewer then showed two ways on real processes. With a slow customer, the wrong revision was the last.

**Cause.** A timeout on waking sent it to the next node, which granted a turn of its own. And one that got the turn back fairly [kept its old place](a-deliverer-kept-its-old-place.md).

**Fix.** A deliverer asks every node, and needs all that answer. After a lapse it draws a new ticket and reads its places again. Order no longer depends on the turn: see [permits](../../decisions/push-permits.md).

**Test.** `TurnTicketTest`, `DeliverySimulationTest` and `DeliveryTest.aDelivererThatWakesFromAPause…`.
