# Open: two complete copies need an operator when a newcomer and a home are lost

This is open. It loses nothing and gives no wrong answer, but the shard answers "not now" until an
operator runs `cluster recover`.

**How it shows.** D is granted C's slot. Before it has copied anything, D and B lose their disks, or
die for good. A and C are complete and alive. After a minute the shard still answers "not now".

**The cause.** A and C cannot tell that D never voted. If it had, B and D might have saved an edit
alone, and a read from A and C would be old.

**A fix that is left to try.** A source fsyncs that it has been one, before its first proof to a
newcomer. If neither A nor C has, they promise never to be one, and cancel the move. That is a new
rule for placements, which needs the model first. If one has been a source, no fix exists.

**The tests.** `StalledShardTest.aSlotThatWentToADeadNewcomerIsTakenBackWithoutAnOperator` and
`aWipedNewcomerAndAWipedHomeRefillFromTwoCompleteCopies` are expected to fail.
