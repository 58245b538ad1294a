package org.quillhouse.node.membership;

import java.util.List;
import org.quillhouse.sync.node.cluster.ShardStatus;

/// What one node tells an operator's command about the cluster.
///
/// @param joined whether it is in Helix now, which takes a working ZooKeeper
/// @param shards by shard number
public record MembershipReport(Roster roster, boolean joined, List<ShardStatus> shards) {}
