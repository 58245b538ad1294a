# A bad filter was called an outage

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** A five-digit year gave "The desk cannot be reached".

**Cause.** Every failure counted as an outage, even a 400.

**Fix.** The list says that the desk cannot use these filters.

**Test.** `true-messages.test.ts`, "says why a filter cannot be used".
