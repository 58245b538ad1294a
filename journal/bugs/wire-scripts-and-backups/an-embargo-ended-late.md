# An embargo ended late on full processors

A poll of the wire 100 ms after an embargo's end lacked the item, and said `delayed: 0`. The independent check saw it twice.

## The cause

A node dates each peer's reading of its clock from when it handles the message. That makes its median a lower bound, which is right, since
no embargo may end early. But it is late by as long as the message waited, and the feed took it for the time. In `MedianClockTest` a node
that runs for 1 ms in 151 is over 100 ms late.

## The fix

A peer reads its clock after the ping was sent, so the ping also gives an upper bound. `ClusterTime` takes the median of both bounds, and their difference is
the most that it can lag. Each request that depends on an embargo first waits that long, in `EmbargoClock`. That is about one round trip between nodes.
It covers holds and kills too: one that arrived after the end could have withdrawn the words.

| Other option | Why not |
| --- | --- |
| Keep the quickest of the last few readings | It is late less often, but still late if all were slow. It also hears later of a clock that was set back. |
| Take the middle of the round trip | It can be early. |
| Count the items in doubt as `delayed` | It tells customers that something is under embargo, and mends only the feed. |

A machine that wakes from a suspension is still behind by its length until its next readings, for about a second.
