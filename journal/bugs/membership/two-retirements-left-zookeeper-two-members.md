# Two retirements at once left ZooKeeper with two members

One node now decides between commands that run at the same time. If both get through all the same,
a node of that rack takes over ZooKeeper by itself.

**How it showed.** Two nodes of a rack were retired together. One command handed ZooKeeper to the
other's node, and both exited with 0. From then on one more death stopped ZooKeeper, and no command
could add a member. In the same way, both commands passed the check for a rack's last node.

**The cause.** Each command decided once, from its own look at the cluster, and the rosters merged.

**The fix.** A command proposes its roster to the first running node by name. That node takes it only
if it includes all that the node knows. Otherwise the command looks and decides again. This needs no
ZooKeeper, since `retire` is how ZooKeeper is mended, so commands on two sides of a cut can still both
be taken. Then the first running node that stays in a rack with no host marks itself, and two marks in
a rack count as one. If the rack has nobody left, `status` and the commands ask for a node there, and
the retiring ones keep their shards until it comes.

**The tests.** `TwoRetirementsTest` and `RosterTest`.

**The cost.** See [the second fix](two-retirements-across-a-cut.md), which replaced the first node
by a majority.
