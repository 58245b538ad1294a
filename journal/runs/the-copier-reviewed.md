# The copier and two new rules, reviewed by somebody who wrote none of them

This is a check of [copying by bytes and the three equal digests](../decisions/catching-up-by-bytes.md), and of [the unused move](../decisions/an-unused-move.md).
It found one narrow gap in the code and two places where the model was laxer than the code. It found no run that loses a step.

## A check that needs no second fault

A mistake in these rules leaves a saved step with one pledge too few. Nothing shows that until another disk is lost and a forger offers a rival.
That is why random seeds missed a planted fault, and why the model's runs with a forger did not finish. So we check the state itself:

> While three homes are in sync, each saved step is on all three disks, or is pledged or in the snapshot on two.

The model has it as `next_loss`. The simulator's oracle checks it four times a second, whenever a shard recovers, and after each act of `--disputes`.
Without the third home's digest, the model now fails in 33,162 states, with one lost disk and no forger.

## The model

Each scenario also has `equal_digests next_loss may_stall`.

| Scenario | States | Verdict |
| --- | --: | --- |
| `wipe` | 69,404 | Holds |
| `wipe rollback reboot` | 709,790 | Holds |
| `witnesses snapshot_a reboot_b` | 430,707 | Holds |
| `move wipe` | 473,579 | Holds |
| `move records wipe` | 3,222,661 | Holds |
| `move move_back records wipe` | 54,555,657 | Holds |
| `move records witnesses snapshot_a` | 16,397,240 | Holds |
| `move records witnesses snapshot_c` | 8,011,443 | Holds |
| `move records witnesses snapshot_d` | 9,867,756 | Holds |
| `move records unused_move snapshot_a` | 5,565,719 | Holds |
| `move records unused_move snapshot_c` | 2,730,985 | Holds |
| `move records unused_move snapshot_d` | 3,352,332 | Holds |
| `move records unused_move wipe reboot_b` | 10,763,181 | Holds |
| `move records unused_move snapshot_a reboot_b` | 34,242,763 | Holds |
| `move records unused_move reboot`, in which all four reboot | 51,136,712 | Holds |
| `move wipe stale_digests` | | **Leaves one pledge** |
| `move records witnesses snapshot_a two_digests_in_a_move` | | **Leaves one pledge** |

The first three and the unused move's `snapshot_c` and `snapshot_d` ran before the two corrections below, on a model that allowed more.

**The last two rows were the model as we found it.** The code was stricter in both, and its author had not known either check to be needed.

- The model let a home go by a digest from a disk that had since been replaced, even after a source had said so. The code hangs up then, and forgets the digest (R15).
- The model let a cleared home go by two digests after a move. The pledge that it has lost may have been witnessed by the old homes alone. The code waits until it has seen the shard whole.

## The gap in the code

A copying home compared pledges only in its first round with each source, but a later round raised the claim that it kept with the proof. So:

1. A newcomer catches up with A, which has rebooted from a snapshot. That proof counts only as one of all three old homes.
2. The move is unused, so A gets a lost pledge back from the former home, and claims to be complete.
3. The newcomer's next round fetches the steps as bytes, without the pledge. Its proof is now one from a complete home, and two of those are enough.

Before stories were copied as bytes, step 3 would have loaded the story. The model cannot show it, since there a proof never changes its claim.
A home now compares pledges in its first round at each claim. `SourceSummariesTest` and the planted bug `proof-outlives-a-claim` guard that.
We did not stage a loss. It would take more than this, since A subscribes to the newcomer in step 2, which brings the pledge unless only that connection is broken.

## What we read and could not break

- The join of two copies: overlapping transactions, a rival beginning, a snapshot that is packed between two ranges, and a pledge under a longer snapshot.
- A story that is loaded, dropped or fetched from the other source while its range is being written.
- A summary or an answer that outlives its connection, placement or claim.
- An unused move after the slot was taken back, where one old home's record is enough to complete the returning home. The replaced newcomer is no source then, so the rule does not apply.

## The simulator

With the new check, 1,000 new seeds and 600 of `--disputes` passed on the code as we found it.
With `equal-digests-of-two` planted, the new check fails the 175th seed of `--disputes`. It fails none of 300 aimed at `lone_witness`, and none of 300 aimed at `wiped_disk`.

## What was not checked

`forger snapshot_a` with the unused move had not finished after fourteen minutes on a busy core. `next_loss` covers the missing pledge there, but not a rival that is already on a disk.
The model still has no bytes, so the join of two copies rests on reading, its unit tests and the simulator.
