package org.quillhouse.node.api;

import java.util.List;

/// One node's part in replacing dead nodes, for `quillhouse status`.
///
/// @param joined whether it is in Helix now, without which no shard can move to it
/// @param zooKeeperHosts the nodes that should run ZooKeeper, by its roster
/// @param zooKeeperServes whether it runs a member of ZooKeeper that has caught up with a leader
/// @param zooKeeperMismatch why its build cannot use what is in ZooKeeper, or empty
public record MembershipStatus(
    boolean joined,
    List<String> zooKeeperHosts,
    boolean zooKeeperServes,
    String zooKeeperMismatch) {}
