# After a blackout, the old homes go by each other if the newcomer has never voted

A rebooted home of a shard that is moving may catch up with the two other old homes, in the place of the newcomer, once all three show that the newcomer never registered.
We did not let the nodes run `cluster recover` by themselves, which had been proposed for this stall and for three others.

## The problem

Four stalls need an operator although at most one disk is lost. Only the first follows from a single failure.

| Stall | Failures |
| --- | --- |
| A blackout during a move, with no witnesses up, as in any cluster of under six | One |
| A lost disk after a newcomer was given up | A dead newcomer, and a disk |
| A lost disk with rival placements | ZooKeeper's data, and a disk |
| A lost disk, and a newcomer that has rebooted | A reboot, and a disk |

In the first, each old home waits for the newcomer to be complete. A newcomer that rejoined with an old copy cannot become so, since it judges its own old pledges by what its sources lack, and a rebooted source may lack anything.

## The proposal, and why not

"When all nodes that `cluster recover` would wait for answer, and at most one has lost its disk, the nodes run it themselves, and record no loss." Every saved step is on two disks, so their union has it. But:

- **The union has too much.** Once a newcomer has been complete, its slot may have gone on without a pledge that the former home still has. A rebuild takes that pledge over. Its rival may have been shown, or its laptop may have made the words again.
  After a blackout nobody can tell whether the newcomer had been complete. This is by reasoning. The model has it as `recover_unasked`, but `forger move records rollback` did not finish in twelve minutes on a busy machine.
- **Nobody can count the lost disks.** A node that left two moves ago and was wiped says just what one says that handed over and deleted. It would take a record of which moves each disk has lived through, a question to every node, and a fifth node in the model.

A wrong guess there is a silent loss, where today's fault is a wait that `status` explains.

## The rule

A newcomer with an old copy casts no vote until it is complete, and registers with two old homes first. While it is copying, then, the former home still has all that the slot ever helped to save, and none of its pledges is stale.
So the two homes that stay are verified against the old three, as if nothing had moved. The newcomer then copies from two complete homes, as any empty disk would. It needs no new message: `Register` could already be used just to ask.

## What the model showed

| Scenario, with `move records unused_move may_stall` | States | Verdict |
| --- | --: | --- |
| `snapshot_a reboot_b` | 5,734,843 | Holds |
| `snapshot_c reboot_b` | 3,704,025 | Holds |
| `snapshot_d reboot_b` | 4,905,574 | Holds |
| `read snapshot_a reboot_b` | 22,272,379 | Holds |
| `forger reboot_b` | 16,579,816 | Holds |
| `forger reboot_b rebase` | 16,587,828 | Holds |
| `snapshot_a two_records`, in which two old homes' word is enough | | **Leaves a saved step on one disk** |

We first ran it with `rollback reboot`, which passed 20 million states without finding even the planted fault. A rolled-back disk there knows that it is a copy, so it never took part. No run has finished with a forger together with a snapshot or a wiped disk. [A review](../runs/the-copier-reviewed.md) later finished one in which all four machines reboot.

## What is left

- The three stalls of two failures.
- A blackout in the moment between a newcomer's registering as complete and its writing so. That is a round trip and an fsync for each shard, but a move has hundreds of shards.
  The cure that we see: the newcomer writes first that it has caught up. After a reboot it finishes registering with all three old homes, and is then an unverified home like any other.
