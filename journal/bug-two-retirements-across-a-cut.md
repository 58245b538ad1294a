# Two retirements across a cut took a rack's last node

`cluster retire` now needs more than half of the nodes, and reserves its roster at each that answers
before it hands that out. Two commands therefore have a node in common, which refuses the second.

**How it showed.** One command retired n1 on one side of a cut, and another retired n4, the only
other node of that rack, on the other. `status` then failed until a node was added.

**The cause.** [The first fix](bug-two-retirements-left-zookeeper-two-members.md) let the first node
that answers decide, and each side had its own first node.

**The tests.** `TwoRetirementsTest.aCommandThatReachesOnlyHalfOfTheNodesRetiresNobody`, with real
nodes, and `RetirementsAcrossACutTest` for the node in common.

**The cost.** If half of the nodes are gone for good, their replacements must be added before they
can be retired. A command that is killed at the wrong moment holds up the next for a minute.
`/api/cluster/reserve-roster` replaces `/api/cluster/advance-roster`.

**A restart forgot the reservation**, which was only in memory. It is now in `reserved-roster.json` too, and
after a restart its minute begins when a command next asks. `aReservationOutlastsARestart` tests that. It costs
one fsync on each node for each command.

**Still open.** A reservation lasts a minute. If the command is paused for that long between reserving and handing
out, while a second runs, both get through. The first fix's fallback covers that: the shards stay where they
are, and `status` asks for a node. `aCommandThatWasPausedHandsOutNothingAfterAnother` is expected to fail.

| Option, by reasoning | Why not |
| --- | --- |
| The command looks at its clock before it hands out | It can be paused just after that. |
| Nodes refuse a roster whose reservation has been replaced | Those on its own side of the cut have seen no other, take it, and pass it on. |
| Reservations never end | A killed command blocks all others, and two can block each other. |
| Ballots in two rounds, as in Paxos | It would work, and was not tried: it is a second protocol for agreeing, for a bug that loses nothing. |
