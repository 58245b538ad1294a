# One loss took both a home and its witness

A node now has a pair of witnesses outside each set of homes that it belongs to. It had one pair for all of them.

**Found by** an independent tester, on real nodes, in two ways.

**How it showed.** Six nodes had had one replaced by `cluster add` and `cluster retire`. After a power cut that cost one machine, 10 of 64 shards waited for an operator. Seven founders did the same.
And while a stand-in was giving shards back, such a cut stopped nearly half of all shards. `status` had passed each time.

**The cause.** In an uneven layout a node shares some shard with every other. So its witnesses were fellow homes, and the dead machine was both the third home and a witness.
The simulator's check of a power cut skipped every layout in which that could happen.

**The fix.** [Several pairs](../../decisions/pairs-of-witnesses.md). A new pair goes to the disk in the same write as the placement that needs it.
`status` fails while a pair could be chosen and is not, and only says so where none can be.

**The tests.** `UnevenLayoutTest`, `ClusterStatusTest`, the model's `one_pair_witnesses`, and the simulator's power cut, which now runs whenever each rack has two nodes.
