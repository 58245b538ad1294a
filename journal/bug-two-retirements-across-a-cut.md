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

A reservation is in memory and lasts a minute. If the node in common restarts or the command is paused
between reserving and handing out, while a second command runs, both can still get through. The first
fix's fallback covers that: the shards stay where they are, and `status` asks for a node.
`aReservationOutlastsARestart` is expected to fail. Writing the reservation to disk was not tried, and
would not cover the pause.
