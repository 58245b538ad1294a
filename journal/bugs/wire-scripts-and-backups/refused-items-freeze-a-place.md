# Nine refused items freeze a customer's place (open)

**Found by** an independent tester.

**How it showed.** A customer refused nine items and took 100 later ones. A restarted deliverer posted the 100 again.

**Cause.** A checkpoint names at most eight items that are still owed, since all customers' must fit one statement.

**Fix.** None. A higher bound only moves it. Each customer needs a stored list of its own, which is a new format.

**Tests.** `OutboxTest.theSavedPlaceMovesPastNineItems…` is expected to fail.
