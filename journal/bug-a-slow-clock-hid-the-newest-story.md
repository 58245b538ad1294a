# A slow clock hid the newest story from the desk's list

A home now dates a change within the span in which it knows that the change was saved, by the median of the
nodes' clocks. An author's slow clock still counts where a home knows no such span.

**Found by** the independent check (`SEED=2301`, after `clock-hours-off`), and by a tester who typed on a laptop that was
an hour slow.

**How it showed.** The list lacked the latest story until its next change, and said that it was whole.

**Cause.** The time was the earlier of the node's and the author's, so that a repair would not lift an old
story. Either clock could therefore sink a new one, and the index kept that time.

**Fix.** `ChangeTime` has the rule. A change that is new to a disk was saved after the start of the last round of
anti-entropy, and before now. The author's stamp only places it within that span. Both ends are by `DeskTime`, from the
clock readings that nodes exchange already. So a story that was written offline is listed by when it was saved.

**Still open.** A home has no lower bound for what it copies into an empty disk, missed while it was down, or indexes
again after a crash. It then goes by the author's stamp. A home that was cut off dates a slow laptop's story at the
start of the cut. The fix would be to store and replicate the time with the story, which changes the disk's format and
the protocol. That has not been tried.

**Limits.** Most nodes' clocks must be right. A story that is stamped by a fast clock, on a home that is fast too,
stays near the top until that time.

**Tests.** `ListOrderTest`, whose `aRefilledHomeDoesNotGoByASlowLaptopsClock` is expected to fail, and
`StalledIndexerTest.aNewStoryIsDatedByTheDeskAndNotByItsAuthorOrThisMachine`.

**Cost.** A sort of one number for each node ten times a second, and a hash table's update for each write. No format changed.
