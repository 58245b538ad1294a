# Commands knew only the nodes that they started with

**Found by** an independent tester, who replaced each machine in turn.

**How it showed.** `deliver` kept running, and pushed nothing.

**Cause.** It read `cluster.json` once, as did `backup --follow` for archivings.

**Fix.** `KnownMembers` reads the file again and asks one node for the members, every two seconds while it is in use.

**Tests.** `KnownMembersTest`.
