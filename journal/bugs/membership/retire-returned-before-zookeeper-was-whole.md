# `retire` returned before ZooKeeper was whole

`cluster retire` now waits until the heir's member of ZooKeeper serves. Before, it waited only for the shards.

`ChangingClusterTest.aDeadMemberOfZooKeeperIsReplaced` failed once at 240c6ee2, at a load average of 130. It retires a dead host, kills another as soon as the
command returns, and the two heirs then never served. An empty member does not vote until it has heard from all three hosts, so that follows if the command
returns first. Shards now move in ranges, and so much sooner.

The nodes' logs were not kept, so this cause comes from reading. No test stages it.
