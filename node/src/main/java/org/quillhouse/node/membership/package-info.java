/// Who is in the cluster and where each shard should be: Apache Helix on an embedded ZooKeeper.
///
/// Nothing here is on a keystroke's path, and nothing here is trusted with text. All that ZooKeeper
/// holds is also on the nodes' disks, and is written back if it is lost. Start at [Membership].
///
/// Rules: R13. Tests: `RosterTest`, `ShardMoverTest` and `ChangingClusterTest`.
package org.quillhouse.node.membership;
