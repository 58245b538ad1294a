# `archive` and `revoke` hid a node's reason for refusing

If no node confirms an order, the command now prints the first refusal, with its node's name. So does `cluster recover --trust-copy`.

**How it showed.** By reading, and then staged with a stand-in for a node. It answered 409, "At most 1000 stories can be
archived". The operator was told only that nodes did not confirm it, and to run it again.

**Cause.** `AdminClient` took every answer but 200 for silence.

**Fix.** It keeps the reason of a 4xx. It still asks the other nodes, since one node's wrong clock can cause a 400.

**Test.** `AdminClientTest`.

**Cost.** None.

**Found by** reading the code. A developer then staged it.
