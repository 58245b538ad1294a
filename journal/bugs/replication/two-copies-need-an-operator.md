# Two complete copies needed an operator when a newcomer and a home were lost

The old homes now record how far a newcomer may have got, before it gets there. So two of them can
show that it never voted, and the shard goes on without its disk.

**How it showed.** D was granted C's slot. Before it had copied anything, D and B lost their disks, or
died for good. A and C were complete and alive, and the shard answered "not now" until `cluster recover`.

**The cause.** A and C could not tell that D never voted. If it had, B and D might have saved an edit
alone, and a read from A and C would be old.

**The fix.** The newest home *registers* with its sources, two of the three old homes, before its first vote, and
again before its mark (`Registration`, `NewcomerRecord`). Any two of the three include one that knows.

- If two complete old homes say that it never voted, any disk of D may copy from C.
- If D is dead, and neither C nor one other has heard from it, C takes the slot back without the third
  home. Once both have that placement D can never register, so C has its mark back.
- The same record lets a shard return from [a blackout](../disks/a-blackout-during-a-move-needs-an-operator.md).

If D has voted, B and D are two lost disks, and no fix exists. If the dead D's slot is given to a third
node of its rack and not to C, the shard still waits for B.

**A fault in this fix**, which the model found in 29 steps. At first any two old homes' records counted.
A helped C to take the slot back, saved an edit with it, and lost its disk. Its empty disk then confirmed
D's registration, and was refilled from B and D without the edit.
`NewcomerRecordTest.anEmptyDiskDoesNotStandIn…` stages that, and catches the planted bug `register-with-any-two`.

**The tests.** The first two in `StalledShardTest`, and `OldDisksTest.aRebootedNewcomerAndOneLostDiskNeedNoOperator`.
`NewcomerRecordTest` has the cases that must wait. [The model](../../decisions/model.md) has the rule as `records`.

**The cost.** A round trip and an fsync before a newcomer's first vote in a shard, and before its mark.
Two new messages, and two new facts on disk. Not measured.
