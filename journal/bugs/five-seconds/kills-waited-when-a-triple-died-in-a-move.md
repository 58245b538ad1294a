# Kills waited when a triple died while shards were moving (open)

**Found by** the [independent check](../../runs/promise-checks.md#seeds-6101-to-6103-at-3edabaf1), once, at seed 6103.

**How it showed.** Four kills took 5.4 to 17.7 s to reach the feed. A node had got back only 493 of its 512 shards when the other triple died.

**Cause.** Not confirmed. We think that a volume of the feed was in one of the other 19 shards.

**Fix.** None was tried.

**Tests.** None. It has not been staged again.
