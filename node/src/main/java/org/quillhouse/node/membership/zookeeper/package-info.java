/// The ZooKeeper server that runs inside some nodes, and when it may rejoin the others. Start at
/// [ZooKeeperSupervisor].
///
/// One such server is a *member*, and its node is a *ZooKeeper host* (`keeper` in JSON). A member
/// with a lost, rolled-back or copied disk (R16) must not outvote one that has more. Tests:
/// `RejoinPolicyTest`, `BadDisksTest` and `ZooKeeperSecurityTest`.
package org.quillhouse.node.membership.zookeeper;
