# Two snapshots that no peer can detect give old text

This is open. It is a case of two lost disks, and no fix exists that lets a cluster return from a
blackout by itself.

**How it shows.** Only homes `a` and `c` save a verdict, while no other node hears from them. Both
are then put back from snapshots that were taken before it, and their machines start again. They
catch up with each other and with `b`, and answer without the verdict.

**Why no node can know.** Take a second run, in which `a` and `c` lose power just as the snapshots
are taken, and start again at the same time as in the first. No verdict is saved in it. From then on
every node has the same disk, memory, clock and messages in both runs, and the boot ids are new in
both. So each node answers alike in both. To say "not now" in the first run is to say it in the
second, and so after every power cut of two racks, with every disk intact.

A witness outside the three disks only moves the case: it must be reached for every save, or it can
be cut off as `b` was. Then one dead node would stop all saving.

**What can be done.** Whoever restores a snapshot deletes the seals, as
[the guide](../docs/operations.md) says. Two such homes then answer "not now". If any node that they
reach has heard of a later state, they do so with the seals too.

**Test.** `OldDisksTest.twoSnapshotsGiveNoOldAnswerThoughNobodyRemembersMore` is expected to fail.
