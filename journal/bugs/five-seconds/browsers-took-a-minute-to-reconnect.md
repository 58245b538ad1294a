# Browsers took up to a minute to reconnect

**Found by** an independent tester, with real browsers behind the shipped balancer.

**How it showed.** Nothing was saved for 19 to 66 s after one reset in Firefox with eight tabs, in a hidden tab of Chromium, and over HTTP/2. With 9 KB of other sites' cookies nothing was saved at all.

**Causes and fixes.** Each had [its own](../../decisions/browsers-come-back.md). Firefox behind a proxy is still open.

**Tests.** `firefox-reconnects.test.ts`, `hidden-tab.test.ts`, `browser-network.test.ts`, "other sites' cookies" in the browser's `failover.test.ts`, and `HostileCallersTest.theShippedBalancerGivesEachWebSocket…`.
We saw the second and the third fail on the old code. For the others, the failures before the fix were the tester's.
