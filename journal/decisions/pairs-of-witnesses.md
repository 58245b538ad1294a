# A node has several pairs of witnesses, and any one clears it

A write waits for one witness of every pair, and both witnesses of any pair clear the node for all its shards.
This keeps one loss from taking both a home and its witness, in any layout with two nodes a rack.

## The problem

[One pair for each node](witnesses.md) is enough only while two nodes share no shard with it. With seven nodes, after a replacement, or for a stand-in, there are none,
and [a power cut stopped up to half the shards](../bugs/disks/one-loss-took-a-home-and-its-witness.md).

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Keep the triples even, by giving a newcomer a retired node's place | It does nothing for seven nodes, or for a stand-in. |
| Always two pairs that share no node | It needs no knowledge of placements. But it doubles the notes of every pledge, also in even layouts. |
| Each shard waits for, and is cleared by, only its own pair | This was our first design, and it is unsafe as it stands. A snapshot can learn of a later placement, whose pair never noted the pledges that it lost. Each shard would have to keep its pair on disk across reboots. |
| **Every pair witnesses, and any pair clears** | Chosen. Whoever clears a node has met somebody who noted each write, whatever the placement. |

## What it costs

An even layout still has one pair, and nothing changes. With two pairs a pledge asks four nodes, and waits for the slower of two first answers. We did not time that.
If both nodes of any pair die within 5 s, all that node's shards need three homes until one is back.

A new witness can clear a node only once it has fsynced the node's first note. The note leaves as the placement is written, so a power cut within that one round can still find a set of homes without a pair.

The list on disk holds the pairs one after another, so that of 0.2.0 is a list of one pair.

## Pairs were not enough

With pairs alone, the tester's second script still failed: 55 shards of 1,024 stopped, where about 480 had. All were moving when the power failed.

| Shards | State | New rule |
| --: | --- | --- |
| 44 | The newcomer was complete, but the cleared home had not yet seen that. | It may rely on the newcomer once the replaced home has greeted it. A second disk in its place needed one of those two as a source. |
| 11 | The newcomer was still copying, and waited for all three old homes. | Cleared old homes count as two sources. A newcomer's completion is now witnessed, so a cleared newcomer knows that it was never complete. |

That adds a flag to `Registered`, a record to the data folder, and one round to a witness at the end of each move.
A newcomer that rejoined with an old copy still waits for the dead machine, since it judges its old pledges by what its sources lack.

A silent witness is now replaced after 1 s if another node will do, where it was 5 s. Until then, the loss of its partner's rack stops the node's pledges.

## What the model showed

`./quillhouse model witnesses may_stall read move records` holds with `snapshot_a`, `snapshot_c` and `snapshot_d`, in 20.8, 11.6 and 15.9 million states. With `snapshot_a uncleared_sources` it fails, as it should.
With `snapshot_d unwitnessed_completion` it still holds. That rule guards against a former home's stale pledges, which takes a forger, and we did not run the new rules with one.
Adding `reboot` outgrew 8 GB, so only the simulator has rebooted all four nodes together.
