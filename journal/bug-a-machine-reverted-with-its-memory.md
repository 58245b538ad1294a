# A machine that was reverted with its memory went unnoticed

**How it showed.** By reading: such a node went on voting and answering, even when every peer
remembered more of its disk.

**Cause.** `DiskHistory` accepted any count of writes for the present incarnation.

**Fix.** A peer that remembers more than this process has told it shows a rollback. The node then
copies its shards again, as a new incarnation.

**Still open** if no node that it reaches has heard of the later state. The machine then has the
same memory, disk and messages as one that was only paused while a home died. A node that waited in
one case would wait in the other, and so would not survive one dead home. Only the hypervisor knows,
and we found nothing by which it tells an ordinary process.

**Tests.** `ShardTest.aMachineThatWasRevertedWithItsMemoryIsCopiedAgain`. For what is open,
`OldDisksTest.aMachineRevertedWithItsMemoryGivesNoOldAnswerThoughNobodyRemembersMore` is expected to
fail.

**Cost.** None.
