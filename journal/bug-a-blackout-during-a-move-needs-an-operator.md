# A blackout during a move needs an operator

This is open. It loses nothing and gives no wrong answer.

**How it shows.** Every node loses power while a newcomer is still copying a shard. All come back
with their disks, and that shard answers "not now" until `cluster recover --trust-copy`, which
`status` names. Shards that were not moving need nothing.

**Cause.** [After a reboot](bug-a-restored-snapshot-gave-old-text.md) a home waits for both other
homes to be complete. The newcomer is not, and may not copy from homes that may be old.

A newcomer that reboots also stops counting the former home as a source. If another home is dead or
damaged just then, the shard needs `cluster recover`, as after two lost disks. In 813 simulated runs
with blackouts, in which a power cut counted as a reboot, 7 stalled even after `--trust-copy`. None
gave a wrong answer.

**Why it is not mended yet.** If the newcomer had lost its disk, and one home were a snapshot, the
wait would be right. Telling the two cases apart needs a new claim, "my own votes, unless I am a
snapshot", and the model has no state for a reboot in which to check it. It has not been attempted.

**Tests.** `OldDisksTest.aBlackoutDuringAMoveNeedsNoOperator` is expected to fail. The test after it
shows that the command brings everything back. `aRebootedNewcomerAndOneLostDiskNeedNoOperator` is
expected to fail too, and the test after it shows that the same scene passes without the reboot.
