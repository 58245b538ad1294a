# `archive` ran out at 1,000 stories

**Found by** an independent audit of the limits.

**How it showed.** The only cure for a full story, or a court's ban, got 409 for good.

**Cause.** Archivings are orders, and nodes gossip all their orders in one message. The count was a cautious stand-in for its size.

**Fix.** At first the bound became that size, 8 MB, which is 11,000 to 50,000 archivings. Now they are [in files that the gossip only names](../../decisions/archivings-in-files.md).

**Tests.** `ManyArchivingsTest` and `FiledArchivingsTest`.
