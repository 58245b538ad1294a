package org.quillhouse.sync.node.cluster;

import org.quillhouse.sync.Placement;

/// One node's view of one shard.
///
/// @param fit whether this node is a home that has finished copying the shard
/// @param copied whether its replica, as a home or the last former one, may be an old one (R16)
/// @param vouches whether it is in sync, so that its votes and reports count for every story
/// @param stored whether it has any of the shard on its disk, as a home or a former one
public record ShardStatus(
    Placement placement, boolean fit, boolean copied, boolean vouches, boolean stored) {}
