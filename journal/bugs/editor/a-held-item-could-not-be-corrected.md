# A held item could not be corrected

**Found by** an independent tester.

**How it showed.** An editor held "Ten died", changed it to "Two died", and had only **Release**. Clients were never told that ten was wrong.

**Cause.** The ledger has always let a correction follow a hold, but the page did not offer one.

**Fix.** A held item has **Correct**. That alone would have left the main button, **Lift the hold…**, as the same trap. So a lift whose words or headline differ from those that were held is stopped once, and asks whether the old ones were wrong.

**Test.** `holds-and-phones.test.ts`, its first two tests.
