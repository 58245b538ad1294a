# With a triple down, a deliverer that took over pushed nothing

**How it showed.** An independent tester killed two homes and the deliverer. A kill was in the feed and not pushed for 45 s, with a lag of 0.

**Cause.** No pusher began until the saved places had been read, and only running pushers counted for the lag.

**Fix.** After 3 s without its place, a pusher posts from the live feed, and goes back for the rest later. The wait counts as lag.

**Test.** `DeliveryWithoutATripleTest`.
