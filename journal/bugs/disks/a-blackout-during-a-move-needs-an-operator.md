# A blackout during a move needed an operator

A newcomer now finishes its copy after a blackout, from all three old homes. So does one that rejoins with an old copy, by [a later rule](../../decisions/an-unused-move.md).
It stays open for a newcomer that was just about to become complete, and loses nothing.

**How it showed.** Every node lost power while a newcomer was copying a shard. All came back with their
disks, and that shard answered "not now" until `cluster recover --trust-copy`.

**Cause.** [After a reboot](a-restored-snapshot-gave-old-text.md) a home waits for both other
homes to be complete. The newcomer was not, and could not copy from homes that may be old. It had also
forgotten that it was a newcomer, since its own disk might be a snapshot.

**Fix.** It keeps that fact, marked as in doubt, until two old homes say that
[it was never complete](../replication/two-copies-need-an-operator.md). It then needs both other homes to be
trusted, or else all three old homes. If its own disk is the snapshot, the two other homes have
everything. If one of theirs is, it has its own votes and two good sources.

**Not taken.** Copying from all three without that word is wrong, by reasoning. A snapshot of a newcomer that was
complete since would take over the former home's stale quarantine or pledge.

**What that left.** A node that rejoins with something of the shard judges its old pledges and quarantines by
what its sources lack, and a snapshot may lack anything. So it does not rely on unverified homes. And a
newcomer that loses power between registering and writing its mark cannot be told from a snapshot of a
complete one. That takes one round trip and one fsync. The second still needs `--trust-copy`, which `status` names.

Two shortcuts for the rejoining node were considered, and neither was coded. Counting it as clean if its old copy has
only saved steps seldom helps, since a log does not say what is saved. Having it delete the old copy first breaks R14,
since the home that it replaces is dead and cannot confirm anything.

**Tests.** `OldDisksTest.aBlackoutDuringAMoveNeedsNoOperator` and `NewcomerRecordTest`.

**Cost.** An unverified home claims nothing until it has met another, like one that has only restarted.
