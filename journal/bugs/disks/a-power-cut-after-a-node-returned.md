# A power cut just after a node had returned stopped half the shards

**Found by** the [independent check](../../runs/promise-checks.md#seeds-6101-to-6103-at-3edabaf1), and an independent tester.

**How it showed.** A stand-in had not yet given its shards back when a power cut cost another machine. About half the shards saved nothing until that was back, which in the check took 48 s.

**Cause.** The stand-in shared shards with every node, so its witnesses were its fellow homes.

**Fix.** The same as [for an uneven layout](one-loss-took-a-home-and-its-witness.md).

**Test.** `UnevenLayoutTest.andWhileAStandInHasAShard…`.
