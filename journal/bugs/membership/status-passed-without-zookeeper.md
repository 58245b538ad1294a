# `status` passed while no dead node could be replaced

`status` now fails unless ZooKeeper is serving in three hosts and every running node is in Helix.
It says which of these is missing, and so does the cluster page.

**How it showed.** `status` exited with 0 when ZooKeeper had never formed, when it had only two
members, when a node could not join, and when a wiped member had not caught up. In each case the next
node to die might not have been replaced.

**The cause.** It counted only copies of shards, which need no ZooKeeper.

**The fix.** Each node reports whether it is joined, whom it takes for ZooKeeper's hosts, and whether
its own member serves. `HealingObstacles` has the rule. It does not ask for a spare node in each rack,
since three nodes are a valid cluster.

**The tests.** `ClusterStatusTest`, and `HostNamesTest` on real processes.

**The cost.** After a start, `status` passes some seconds later, so a rolling upgrade takes that much
longer for each rack. With a host of ZooKeeper dead, it fails until that node is started or retired,
even once its shards have moved. In `/api/status`, `membership` replaces `zooKeeperMismatch`.
