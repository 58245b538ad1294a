# A cut-off node answered a revoked token on three routes

**Found by** an independent tester's checker, which tried nine routes.

**How it showed.** Five seconds after `revoke`, a cut-off node gave the token 200 for `/api/names`, `/api/reach` and `/api/topics`.

**Cause.** Each route that read no quorum had to remember to wait for news of orders.

**Fix.** Waiting is the default. `AdminWriteQuorum.guarding` exempts only the status, `/api/me`, and the routes of a story or the feed, whose quorum brings the news.

**Test.** `KeysTest.aNodeThatMissedARevocationAnswersOnNoRoute`.
