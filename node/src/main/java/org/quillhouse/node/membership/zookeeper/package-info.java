/// The ZooKeeper server that runs inside some nodes, and when it may rejoin the others. Start at
/// [ZooKeeperSupervisor].
package org.quillhouse.node.membership.zookeeper;
