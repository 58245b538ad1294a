# The push lag fell to zero when the deliverer died

**Found by** an independent tester, who installed six nodes as a new operator would, with a real Prometheus and HAProxy.

**How it showed.** With an item undelivered for 54 s, the panel fell from 10 to 0, and the alert on lag resolved. Any node's restart also silenced `NoDeliverer`.

**Cause.** A node gave 0 when nobody reported, and the rule took the least silence of all nodes, though one that has just started has none.

**Fix.** The lag is the last report plus the time since. Both rules leave out nodes that have just started, the one on lag pages, and `status` says when no deliverer reports.

**Test.** `TurnTicketTest.theLagGoesOnGrowingOnceTheDelivererHasDied`.
