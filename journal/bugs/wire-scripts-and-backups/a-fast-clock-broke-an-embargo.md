# A node that started with a fast clock broke an embargo

In seed 6102 of the independent check, n0 restarted with its clock two hours fast. A poll reached it as it became ready, and got two releases
0.58 s before their embargo ended. No other embargo of the next two hours was still running, or it would have been broken too.

## The cause

`ClusterTime` takes the median of the node's own clock and its readings of the others'. Before the first reading that is its own clock, and nothing
made a request wait. The poll could read no story without a peer, but it took the time first, and then waited 3 s for its reads.

We first suspected the change "Read the cluster's time afresh after a suspension". The hole is older: that change added the wait, but only after a suspension.

## The fix

The time does not count as read until it has a peer's vote. With two votes the earlier counts, so one wrong clock cannot make it early. A request waits for that
as it does after a suspension, or gets 503 after 2 s. So does the making of a new customer's cursor, which also holds the time.
No node's messages change unless a request waits. `MedianClockTest.aNodeThatRestartsWithAFastClock…` failed before the fix. We did not stage it on real processes.

| Other option | Why not |
| --- | --- |
| Wait for most nodes' clocks | It bears more wrong clocks, but a node would not serve the wire while half the others are away. |
| Take the time after the reads | It mends only the feed, and only by the accident that a read needs a peer. |
