# A rolling upgrade left a browser with a blank page

**How it showed.** Behind a load balancer, a browser stayed on the old editor after every node was
upgraded, and was blank once its HTTP cache dropped the old script.

**Cause.** The new service worker kept whatever page it was given. An old node's page names a script
that the worker does not have.

**Fix.** The worker checks that the page names its own files before it keeps anything. Otherwise its
install fails, and the browser tries again at the next load.

**Test.** `web/test/browser/upgrade.test.ts`, "a browser that is given another release's page…".

**Cost.** While builds differ, a browser may need more loads to get the new editor. No format
changed.

A [first visit](first-visit-in-an-upgrade-was-blank.md) has no worker yet, and was fixed later.
