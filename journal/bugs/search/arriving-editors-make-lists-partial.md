# Lists are partial for a minute when 1,200 editors arrive at once (open)

**Found by** the benchmark of desks.

**How it showed.** On newly started nodes with full processors, lists said `partial`, and a hand-in showed late.

**Cause.** An overload that keeps itself going. The indexer is starved, and each slow search asks all three homes.

**Fix.** None of [the designs that we tried](../../decisions/desks.md#the-tail) was shown to help.

**Tests.** None in the suite. `bench desks --searches` shows it.
