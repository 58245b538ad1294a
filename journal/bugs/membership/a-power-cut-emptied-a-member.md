# A power cut emptied a member of ZooKeeper

**Found by** a developer, in the logs of the independent check.

**How it showed.** The member had a log and no snapshot, and emptied itself. One blackout with a lost disk so cost all three members.

**Cause.** ZooKeeper fsyncs only a snapshot that a leader has sent.

**Fix.** `DurableSnapLog` has it write every snapshot that way. [Our first fix](an-empty-member-kept-a-dead-node.md) was not enough.

**Test.** `ZooKeeperFolderTest.aSnapshotThatIsTakenAgain…` and `aSnapshotThatAPowerCutLeftUnfinished…`.
