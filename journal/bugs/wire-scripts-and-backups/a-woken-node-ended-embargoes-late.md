# A node that woke from a suspension ended embargoes late

**Found by** the [independent check](../../runs/promise-checks.md#seed-4101-at-fbd07aaa), and then an independent tester.

**How it showed.** The node answered 403 for words that were out. A poll there lacked a due item, and said `delayed: 0`.

**Cause.** Readings of peers' clocks are kept against the monotonic clock, which misses a suspension. Peers that were out of reach kept their votes.

**Fix.** A reading counts only since the machine last woke. [The earlier entry](an-embargo-ended-late.md#again-after-a-suspension) has the options.

**Test.** `MedianClockTest.aMachineThatWakesWithHalfTheNodes…` and `EmbargoClockTest.aRequestAfterASuspension…`.
