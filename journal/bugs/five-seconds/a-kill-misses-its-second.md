# On full processors a kill misses its second (partly open)

**Found by** the [independent check](../../runs/promise-checks.md#seed-4101-at-fbd07aaa).

**How it showed.** Just after a triple died, three kills took 1.07 to 1.88 s to reach the feed.

**Cause.** A kill is about 14 reads and writes in a row, and had three other waits.

**Fix.** [Those waits are shorter](../../decisions/feed-lanes.md#a-kills-second). On full processors only fewer steps would help.

**Test.** `HomesWatchTest` covers one of the waits. None is expected to fail, and the check's round `urgent-kills` shows what is left.
