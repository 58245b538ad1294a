# Firefox sometimes dialled before its penalty was counted

**Found by** the whole suite, in which the expected failure of Firefox behind a proxy did not show. It then did so in one run of two.

**Cause.** The test broke the page's socket together with sixteen others. We infer that the page sometimes dialled again before Firefox had counted those.

**Fix.** The sixteen break first, and the page's socket only once each has closed. So the whole penalty is in force, in the test without a proxy too. Nobody else has read the change.

**Test.** `firefox-reconnects.test.ts`.
