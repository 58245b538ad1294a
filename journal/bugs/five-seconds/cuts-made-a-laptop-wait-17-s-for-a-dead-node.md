# Repeated cuts made a laptop wait up to 17 s for a dead node

**How it showed.** A reviewer cut a fast line as each catch-up began. After 30 s of that, the laptop
had not caught up 4.5 s after the heal. Nor did it leave in time a node that died during a very slow paste.

**Cause.** The [fix for slow lines](a-page-on-a-slow-line-never-caught-up.md) doubled every
deadline's allowance whenever a transfer was given up, up to 16 s. It took a cut for a slow line.

**Fix.** Heartbeats and parts get through a slow line. So in both clients silence gets at most 3 s of
the allowance, and raises it no further than that. A silent node is left after 4.2 s at the latest.

**Tests.** `cutsDuringCatchUpsDoNotDelayTheOneAfterTheHeal`, its twin in `slow-line.test.ts`, and
`aNodeThatDiesDuringTheSlowestPasteIsLeftWithinFiveSeconds`.

**Cost.** A line that cannot carry one TLS record of 4 KB in 4.2 s, which is 8 kbit/s, looks dead.
