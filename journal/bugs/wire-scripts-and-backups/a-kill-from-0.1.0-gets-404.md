# A hold or a kill that 0.1.0 listed got 404 after the upgrade

**Found by** an independent tester, at 42f9f8a8.

**How it showed.** That release listed it for an item that was never out. After the upgrade it got 404.

**Cause.** Later releases tell customers nothing of such an item, and applied that rule to what 0.1.0 had stored and listed.

**Fix.** A hold or a kill from before the ledgers can always be fetched. It is not listed again, since a customer that has not seen it never had the item.

**Test.** `EarlierSignOffsTest.aStopThatWasListedThoughItsItemWasNeverOut…` failed first, with 404.
