# Open: a node that rejoins with a quarantine needs an operator after one lost disk

This is open. It loses nothing and gives no wrong answer, but the shard answers "not now" until an
operator runs `cluster recover`.

**How it shows.** C rejoins a shard that it has not deleted, with an old quarantine of an author. That
author's unsaved steps are on A and on D, which C replaces. B loses its disk before C has copied.

The quarantine need not be old. In the simulator's seed 21008531, at 8c8e7de8, C rejoined with a rival
content and gave it up while it copied. That was the only failure in over 12,000 fresh seeds, so a change
that reshuffles the suite's seeds may meet it.

**The cause.** C cannot go without the steps, which three votes may have saved. It does not take them
either, because of the quarantine. A and D do not vote together any more, so they cannot save them.

**A fix that is left to try.** A former home finishes its handover and deletes the shard before it
asks to join, unless a home is silent. That makes the case rarer, and does not remove it.
[The other options](disputes.md#what-is-left) were reasoned, and none was built.

**The test.** `StalledShardTest.aNodeThatRejoinsWithAQuarantineNeedsNoOperator` is expected to fail.
