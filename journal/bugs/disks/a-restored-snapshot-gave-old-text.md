# A restored snapshot gave old text

**How it showed.** Two homes saved a correction. One died, and the other was put back from a
snapshot of its disk. With the third home it answered without the correction. With a forger, words
that had been shown ended on no disk.

**Cause.** A snapshot keeps the seal, and by default the node took it for a restart.

**Fix.** A node records the kernel's boot id, the device and the mount in `store/mount`
(`MountIdentity`). If any has changed, its shards are *unverified* and wait for both other homes.
`status` names the command that ends the wait, and `restoresSnapshots: "never"` turns it off.

| Other form | Why not |
| --- | --- |
| The disk's progress in `/run` or `/dev/shm` | It would also see ZFS go back. But the data folder must hold all that a node writes, `/run` needs root, and a container gets new ones at each start. |
| The boot id alone | It misses a volume that is unmounted and put back. |
| The mount's id | It changes with each mount namespace, and so at each start under systemd. |
| The inode of `/sys/fs/ext4/DEVICE` | **Chosen.** It is new at each real mount, the same in every namespace, and anybody may read it. |

ZFS, Btrfs and network file systems can go back while mounted, so there every start waits. So it does
[wherever a new mount cannot be seen](a-new-mount-went-unseen.md). ZooKeeper's member does not wait after
a reboot, since what it forgets loses no text.

**Three faults in this fix.** A `node.json` with the old boolean stopped its node, and is now read
(`DataFolderTest`). And `up` printed its links in a folder that had been copied, or given a new owner,
though no story would open there. It now names the command that ends the wait (`UpTest`). It does not
run it, since the copy may be an old one. And `status` did not name a former home that had rebooted,
though a newcomer was waiting for it (`OldDisksTest`).

**Still open in part:** [two snapshots](two-snapshots-give-old-text.md), and
[a blackout during a move](a-blackout-during-a-move-needs-an-operator.md).

**Tests.** `OldDisksTest`, `DataFolderTest.afterARebootTheStoreMayBeASnapshot` and
`CopiedFolderTest`. The `power-cut` round mounts its disks again. By hand, an ext4 image was put
back on a loop device: the node answered 503, while a restart in a new mount namespace waited for
nothing.

**Cost.** Availability. A reboot while another home is down, refilling or copying stops their shards
until that ends or an operator acts. So does the return of only two racks from a blackout.
`restoresSnapshots` is now a word, and the protocol and the marks on disk have one more value. In
random simulations a snapshot comes with a reboot, but a plain power cut does not yet, and the model
has no such state.
