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

## Again, after a suspension

We thought that a machine which wakes from a suspension is behind only until its next readings, for about a second. In seed 4101, n4 answered 403 for words that were
out, four seconds after it woke. We guessed at a pause. Its log shows a suspension of 2,529 ms, and that n0, n1 and n2 were then deaf or dead.

A reading is kept as a lead over the monotonic clock, which misses a suspension, and a peer that is out of reach keeps its vote. So three votes of six were
2.5 s slow, and would have stayed so for as long as those nodes were away. Both bounds were wrong, so the node saw no lag. `MedianClockTest` stages that.

The rule is now that **a reading counts only since the machine last woke**. When a peer's clock shows a suspension, the first later reading replaces all earlier
ones. When the time of day has gained, which may be one, a request waits for a new reading, or gets 503 after 2 s. Other requests pay nothing.

| Other option | Why not |
| --- | --- |
| Serve whatever the ledger has as out | It mends two of the three 403s. The third was for words that no poll had let out, and polls had the same slow clock. |
| Add the missed time to the old readings | The node knows it only roughly, and not which readings it came between. Too much breaks an embargo. |
| Drop the readings whenever the time of day gains | A clock that is set forward looks the same, and one more fast clock would then outvote 28 right ones. |

Until it has heard from more, a node that has just woken goes by the earlier of its own clock and one peer's, as one that has just started does.

One short run of the check followed, with seed 4102, three nodes and 20 laptops. Its rounds were `power+pause`, `all-suspended`, `clocks-jump`, `clock-hours-off` and
`held-up-grants`, and all that it checked held. Only the simulator has had a suspension with half the nodes away.
