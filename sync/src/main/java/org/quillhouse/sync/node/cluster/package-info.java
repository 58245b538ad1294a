/// A node's peers and shards: whether it may vote (R11), anti-entropy (R12), moving a shard (R13,
/// R14), and noticing lost or rolled-back disks (R15, R16). Start at [ReplicaState] and then
/// [Shard].
///
/// Tested by `ShardTest` and `AntiEntropyTest`, and in the simulator by `RolledBackDiskTest`,
/// `RestoredFolderTest`, `InterruptedMovesTest` and `RareMovesTest`.
package org.quillhouse.sync.node.cluster;
