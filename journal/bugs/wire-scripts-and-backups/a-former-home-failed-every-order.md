# A dead former home made `revoke` and `archive` fail

**Found by** an independent tester of our fixes.

**How it showed.** A dead node had been replaced. With one other node down, both commands exited with 1.

**Cause.** A shard's last former home counted for ever as one of two that might work on unaware.

**Fix.** The node now asks the shard's newest home. If that is complete, two of the three earlier homes have the move on disk, so no two can work on without it.

**Tests.** `SilentFormerHomeTest.anOrderSucceeds…`.
