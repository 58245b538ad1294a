# A node asked its own rack for the time

**Found by** a developer, by reading.

**How it showed.** With its fellow homes out of reach, a node's decisions about embargoes waited for the next routine reading of a clock.

**Cause.** It asked the first two peers that answered, and only another rack's clock counts.

**Fix.** Peers in other racks are asked first.

**Tests.** `MedianClockTest.aNodeWhoseFellowsAreOutOfReach…`.
