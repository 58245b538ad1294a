# After a restore, an item was "held" while customers used it

**Found by** an independent tester, from the code.

**How it showed.** An item was out, with a correction under embargo. After a restore the page said Held and offered no Hold, though no customer had been sent one.

**Cause.** Words that are kept in stood for a hold, whatever was out before them.

**Fix.** Such an item is `released`, and `keptIn` says that its latest words wait for an editor. We did not send a hold in nobody's name, which would withhold words that no editor doubted.

**Test.** `WireAfterLossTest.anItemThatCustomersMayStillUse…` and `EntitlementTest.anUpdateOfACorrectionThatARestoreKeptIn…`.
