# A slow clock hid the newest story from the desk's list

A home now dates a change within the span in which it knows that the change was saved, by the median of the
nodes' clocks. It stores that span with the story, and a copy gets the span of its original.

**Found by** the independent check (`SEED=2301`, after `clock-hours-off`), and by a tester who typed on a laptop that was
an hour slow.

**How it showed.** The list lacked the latest story until its next change, and said that it was whole.

**Cause.** The time was the earlier of the node's and the author's, so that a repair would not lift an old
story. Either clock could therefore sink a new one, and the index kept that time.

**Fix.** `ChangeTime` has the rule. A change that is new to a disk was saved after the start of the last round of
anti-entropy, and before now. The author's stamp only places it within that span. Both ends are by `DeskTime`, from the
clock readings that nodes exchange already. So a story that was written offline is listed by when it was saved.

**Second fix.** A home had no lower bound for what it copied into an empty disk, missed while it was away, or indexed
again, and so still went by the author's stamp. Now each write of new edits stores the span, and the indexer reads it.
Homes tell each other the span and the digest that it belongs to, ahead of any edits that they copy (`ChangeDating`).
The digest decides, and not the way in which the edits came, since after a crash old edits come again as unsaved ones.

**Third fix.** A backup had no spans, so after a restore a story went by its author's stamp again. Each story in a backup now has
the span of the home that gave it, and `restore` stores that. A story has none if an earlier build last wrote it or backed it up.
Nor has one that `backup` had to read from two disks, because no node would load it. Those go by their stamps until they next change.

**Limits.** Most nodes' clocks must be right. A story that is stamped by a fast clock, on a home that is fast too,
stays near the top until that time.

**Tests.** `ListOrderTest`, `RestoredListTest` on real nodes, and
`StalledIndexerTest.aNewStoryIsDatedByTheDeskAndNotByItsAuthorOrThisMachine`.

**Cost.** A sort of one number for each node ten times a second, and a hash table's update for each write. Each write of a story
has one more small entry, and each subscription between nodes one or two more messages. That was not timed. The data folder is
now in format 4, which earlier builds refuse, and the protocol has `Dated` and `TellDated`.
A backup is now in format 3, with 17 more bytes for each story. Earlier builds refuse it, and this one reads both.
