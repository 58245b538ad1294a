# The page loaded itself again every second, for ever

A second reader found this in the fix for [a blank first visit](first-visit-in-an-upgrade-was-blank.md).

**How it showed.** In Chromium, a script or style sheet that was added to a healthy page, as an extension or
a proxy does, and that failed, reloaded the page. So did the page's own style sheet, each time that it failed.

**Cause.** `retry-load.js` took any failed script or style sheet for a sign of an upgrade, with no limit.

**Fix.** Only files under `/assets/` count. A tab tries five more times for its style sheet, and not once the
user has pressed a key. It still tries for ever for its script, since without that nothing works.

**Test.** `upgrade.test.ts`, the last two. The key has no test.

**Cost.** After five failures the editor stays without its styles until it is reloaded.
