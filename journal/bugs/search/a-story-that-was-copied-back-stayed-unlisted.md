# A story that was copied back stayed out of one home's lists

**Found by** the [independent check](../../runs/final-checks-of-0.3.0.md), at seed 9301.

**How it showed.** A replaced node returned, deleted its shards, and copied them back. For 90 s, and across a restart, its rack's lists lacked one story and did not say `partial`.

**Cause.** By our reading, the indexer had noted the story's digest, and read the story only after its shard was deleted. It stored an empty entry under that digest, which then matched the copy.
The test shows that mistake. We cannot prove that it was this run's.

**Fix.** A story of which the disk has nothing is indexed under the digest of nothing.

**Tests.** `IndexerTest.aStoryThatWasGoneWhenItsTurnCame…` fails without it.
