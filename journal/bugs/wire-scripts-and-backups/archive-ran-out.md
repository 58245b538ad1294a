# `archive` ran out at 1,000 stories

**Found by** an independent audit of the limits.

**How it showed.** The only cure for a full story, or a court's ban, got 409 for good.

**Cause.** Archivings are orders, and nodes gossip all their orders in one message. The count was a cautious stand-in for its size.

**Fix.** Only in part. The bound is now that size, 8 MB, which is 11,000 to 50,000 archivings. Nothing was measured near it.
To have none, nodes would have to gossip and store only changes, and a follower ask only for new ones. Confirmations and rebuilds both rely on seeing a node's whole map, so that was not attempted.

**Tests.** `ManyArchivingsTest`, of which one is expected to fail.
