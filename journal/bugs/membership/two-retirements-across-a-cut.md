# Two retirements across a cut took a rack's last node

`cluster retire` now needs more than half of the nodes, and reserves its roster at each that answers
before it hands that out. Two commands therefore have a node in common, which refuses the second.

**How it showed.** One command retired n1 on one side of a cut, and another retired n4, the only
other node of that rack, on the other. `status` then failed until a node was added.

**The cause.** [The first fix](two-retirements-left-zookeeper-two-members.md) let the first node
that answers decide, and each side had its own first node.

**The tests.** `TwoRetirementsTest.aCommandThatReachesOnlyHalfOfTheNodesRetiresNobody`, with real
nodes, and `RetirementsAcrossACutTest` for the node in common.

**The cost.** If half of the nodes are gone for good, their replacements must be added before they
can be retired. A command that is killed at the wrong moment holds up the next for a minute.
`/api/cluster/reserve-roster` replaces `/api/cluster/advance-roster`.

**A restart forgot the reservation**, which was only in memory. It is now in `reserved-roster.json` too, and
after a restart its minute begins again. `aReservationOutlastsARestart` tests that. It costs
one fsync on each node for each command.

## A command could outlast its reservation

**How it showed.** A reservation lasts a minute. If a command was paused for that long between reserving and handing out,
while a second ran, both got through. So they did if the first reached only nodes that were then cut off.

**The fix** has two parts, and needs both.

- A change is taken within 25 s of the look at the cluster on which it rests, or never. The command reads the node's
  clock, and then checks by its own that the look is under 20 s old. The node
  [allows 5 s more](../replication/a-late-recovery-gave-up-disks.md). The next command reserves a minute later at the earliest, so
  its own look began after all that.
- That look finds the first change, unless only silent nodes have it. So nodes remember all that was ever reserved. While
  any member is silent, no node that a reservation retires is counted on as its rack's successor.

**The tests.** `PausedCommandTest` and two cases of `LateCommandsTest`, all with real nodes.

**The cost.** Suppose that a command was killed between reserving and handing out, and never run again. While any node
is silent, the only other node of that rack cannot then be retired until one is added. The command says so.
`/api/cluster/report` has one more field, so a command needs nodes of its own build or later.

**Limits.** A reservation is lost with the disk of the only node that both commands reach. The first fix's fallback covers
that: the shards stay where they are, and `status` asks for a node. `LostReservationTest` shows it with five real nodes, and is
expected to fail.

## That fix made retirements wait after every restart

**Found by** a tester of the fix, with five real nodes. One reservation was abandoned, and another took its place. All nodes
restarted, and ran for a minute. `retire` was then still waiting after 75 s. Before the fix it took 10 s.

**The cause.** A restarted node takes all that was ever reserved for its last reservation, so an abandoned one never went away.
Its minute began only when a command asked, and a command asks one node after another. That is a minute for each node.

**The fix.** The minute begins when the node starts, which is still after the reservation was granted.

**The test.** `RetirementsAcrossACutTest.anAbandonedReservationHoldsNobodyUp…`. No test shows that `Membership` makes the call.

**The cost.** None. Once a reservation has been abandoned, `retire` still waits for a node's first minute to end.

## Not taken

| Option, by reasoning | Why not |
| --- | --- |
| Nodes refuse a roster whose reservation has been replaced | Those on its own side of the cut have seen no other, take it, and pass it on. |
| Any two commands must have two nodes in common, so that one may lose its disk | Five nodes of which two are dead could then retire neither. That is far likelier than this bug, and has the same remedy. |
| Reservations never end | A killed command blocks all others, and two can block each other. |
| Ballots in two rounds, as in Paxos | The next command would finish a retirement that its operator had given up. |
