# Two snapshots that no peer can detect give old text

A snapshot that is restored as a new volume, as in a cloud, is now known to be a copy, so two such
homes answer "not now". Two that are restored in place stay open: that is two lost disks, and no fix
exists that lets a cluster return from a power cut by itself.

**How it shows.** Only homes `a` and `c` save a verdict, while no other node hears from them. Both
are then put back from snapshots that were taken before it, and their machines start again. They
catch up with each other and with `b`, and answer without the verdict.

**The fix, for new volumes.** `store/volume` has the serial numbers of the disks under the store
(`VolumeSerials`). A power cut never changes one. If none is the same, the folder is *restored*, and
two restored homes do not rely on each other. It was tested on a made-up `/sys`, and in no cloud.

**Why no node can know otherwise.** Take a second run, in which `a` and `c` lose power just as the
snapshots are taken, and start again at the same time as in the first. No verdict is saved in it. From
then on every node has the same disk, memory, clock and messages in both runs, and the boot ids are new
in both. So each node answers alike in both, and "not now" in the first run is "not now" in the second.

**May the second run wait for an operator?** No. Nothing is lost in it, and nodes have only crashed and
restarted. The agency's brief requires all copies to match within five seconds of that, and the same command must
restart a node whatever its folder holds (promises 2, 7 and 14). The requirements ask a saved edit to survive
one crash, and the first run has two lost disks.

| Other witness | Why it does not close the case |
| --- | --- |
| The third home, or any other node | It is used. It shows a snapshot from before it last heard of that disk, so the case needs it to be cut off or dead for the whole time. |
| Waiting only when `b` has kept running | The same two runs exist with `b` switched off, and the second is then a blackout of all three. |
| ZooKeeper | Its members are on these machines, and go back with them. One elsewhere would have to be reached for every save, or it could be cut off as `b` was. Then one dead node would stop all saving. |
| Laptops | One that has the verdict sends it again, or makes it again, when it next has the story open (R8). But it may be off for days, or be a script, so no read can wait for it. |
| Clocks | Both runs have the same gap between the disk's last write and the new boot. |
| A mark of a clean stop | A snapshot can be taken with it or without it. |
| The virtual machine's generation id | Linux keeps it in the kernel, and offers no ordinary process its value. A logical volume or a disk image that is rolled back does not change it. |

**What can be done.** Whoever restores a snapshot in place deletes the seals, as
[the guide](../../../docs/operate/recovering.md#copies-and-snapshots) says. Two such homes then answer "not now".

**Tests.** `DataFolderTest.aSnapshotThatWasRestoredAsANewVolumeIsKnownToBeACopy`.
`OldDisksTest.twoSnapshotsGiveNoOldAnswerThoughNobodyRemembersMore` is expected to fail.

**Cost.** One more file in the store. A disk that is moved to other hardware while its node runs counts
as a copy at the next start, so two such starts at once need `--trust-copy`.
