# A home catches up by bytes, and three equal digests stand for three votes

A home fetches every story that differs, and that nobody is using, as the bytes on the source's disk, log included, and joins them to its own without loading either copy.
A home that may have lost pledges need not load a story to compare those if all three homes have the same digest for it and no quarantine.

## The problem

With 6,000 stories in use, a node took 2.6 to 6.8 s to catch up, where five are promised. It loaded every one of them, for four reasons:

1. Its peers subscribed to each story that was only lingering in their memory, and a subscription loads the story at its other end.
2. After a reboot each story with a log was compared with both peers, though none differed.
3. [Ranges](ranges.md) left out any story with a log, of which the disk had a part, or of over 384 KiB.
4. A refill's [cover](covered-refills.md) had the peers load every story with a log, and so subscribe again.

The third also meant that a story which no node can load kept its shard from being refilled or moved.

## What was built

[R12](../../docs/maintain/design.md#r12-anti-entropy-runs-all-the-time) states the rules.

| Cause | Change |
| --- | --- |
| 1 | When a home connects, an idle story stops following. |
| 2 | The rule of three equal digests |
| 3 | One copier takes any story, whole shards in passes and others by name, and a large one in several ranges. |
| 4 | A refill asks for its cover only after 3 s. |

`RepairQueue` lost its second queue and its estimate of sizes, and the passes lost their handling of damage, which fetching by name now does for both.

## What it gained

`bench catch-up --cores-per-node 1 --scale 0.5 --stories 6000`, one run. The earlier counts are from an earlier run of release 0.3.0.

| Fault | Stories loaded before | Stories loaded now | Seconds now |
| --- | --: | --: | --: |
| A restart | 6,200 | 0 | 3.5 |
| An empty disk | 6,200 | 16 | 4.5 |
| A blackout | 6,100 | 77 | 6.1 |

**The seconds prove nothing, and the target of 1.5 s is not shown.** The machine's load average was 43 to 52 on 32 cores, and a node took over 4 s just to start.
The count is of stories loaded for a round, and leaves out those that laptops opened. We did not measure each change by itself. With a prototype, the first alone took an empty disk from 5.3 to 4.3 s, and all four to 1.7.

`bench refill --stories 40000 --scale 0.25` gave right answers, in 15.7 s at a load average of 112, which says nothing of its speed either.

## The options

**What to write.** A prototype wrote a fetched log *as saved* if the third home had the same digest. That makes the copier a fourth way to save a step, and it is wrong for a newcomer, whose vote is
provisional, so it had to leave out every shard that had ever moved. Its check of the third home could also be removed without any of 1,500 seeds failing.
We write a log as a log. The copy is then exactly what a subscription does, a vote, and needs no new argument. Only the skipping does, and that is one predicate, `SourceSummaries.areEqualOn`.
The price is that such a story keeps its log until `LeftoverLogs` loads it.

**A cleared home needs only two.** Its witnesses show that it has lost no pledge that anybody relied on, so it is no worse off than after a restart, which compares no pledges at all.
Without this, a power cut that costs a disk had both other homes load every story in use, since the empty one is no third.

**Joining two copies.**

| Option | Verdict |
| --- | --- |
| Append what the disk lacks to its log | Nothing is deleted, but a log takes ten times the memory when it is loaded. A home that had missed a large paste could then not load the story. |
| Replace the disk's copy if the source has all of it | It can turn saved steps back into unsaved ones, and fails whenever each home has a key that the other lacks, as after a blackout. |
| **The longer snapshot, and a log of the rest of both** | Chosen. |

Two copies agree on every id just when the digest of "mine, then theirs" equals that of "theirs, then mine", since the first content of an id counts. So the join needs no table of checksums.

**A large story.** Writing each range as it comes would need no memory, but a page can end inside a transaction, and the digest is known only at the end. So the ranges are gathered, one story at a time,
and written at once. It needs the room of its packed bytes, and that one write delays the keys that share it. We did not time that.

**Listing every story, with no passes,** would have deleted 150 more lines. Buckets are hashed apart from the order on disk, so a refill would then seek each story. We did not try it.

## What the model showed

`equal_digests` adds the rule. One home at a time remembers another's digest, whatever then becomes of that other, so the two digests need not be of one moment.

| Scenario, with `equal_digests` | States | Verdict |
| --- | --: | --- |
| `forger wipe` | 1,599,088 | Holds, and can heal |
| `read forger move may_stall` | 3,354,344 | Holds |
| `forger move wipe may_stall` | 23,482,214 | Holds |
| `forger move move_back rebase may_stall` | 31,262,770 | Holds |
| `forger clone wipe rollback twice may_stall` | 8,251,764 | Holds |
| `forger reboot wipe rollback may_stall` | 17,437,494 | Holds |
| `forger cover wipe reboot_b may_stall` | 11,660,441 | Holds |
| `forger witnesses snapshot_a reboot_b may_stall` | 13,963,522 | Holds |
| `forger witnesses snapshot_a wipe twice may_stall` | 13,787,317 | Holds |
| `forger witnesses snapshot_a rebase clone may_stall` | 10,148,960 | Holds |
| `forger witnesses reboot_b wipe twice may_stall` | 5,277,789 | Holds |
| `forger wipe twice two_equal_digests` | | **Loses the step** |
| `read forger move two_equal_digests` | | **Gives an old read** |
| `forger wipe two_equal_digests` | 1,732,588 | Holds |
| `forger wipe twice equal_in_quarantine` | 4,325,795 | Holds |
| `forger wipe rollback twice any_third_digest` | 6,308,570 | Holds |

Without the third home it takes two lost disks in turn, or a move, and a forger, to lose a step. That is why random seeds missed it, and why a scripted scene now looks at the disk for the pledge.

A cleared home's two digests were checked only without a move, so the code uses them only once the shard has been seen whole. [A review](../runs/the-copier-reviewed.md) later showed that to be needed.

The model did not show the other two checks to be needed. Its objections arrive at once, and the danger that we see in a quarantine is an objection that is still on its way. We kept both, and planted bugs guard them.

## Wrong guesses

- We first loaded any story that was in memory, even with three equal digests. A source with a damaged copy asks its peers to load that story each second, so it was always in memory, and the shard never healed.
- The peers of a returning home still loaded each story of which it had only a part. They had it in memory, saw another digest, and subscribed to find out that they had more. An idle story is now compared as bytes too.
- An idle guest that stopped following forgot its quarantine, which two scripted scenes rely on. A story with one now lingers as before.
- The change of timing made a test of the heap budget fail. The queue for the disk was counted once a tick, and five pastes overshot the bound by a tenth of the heap in between. A large queue is now counted when it is asked about.
- With the cover 3 s later, none of the suite's 5,000 seeds crashed a home during a covered refill, and the check of their coverage failed. That fault now waits for longer, and has aimed runs too.

## What it costs, and what is left

- Without witnesses, a reboot in the first four seconds of a refill needs an operator, where it was one.
- A home that lacks one key of a large story that nobody has open fetches all of it.
- Both homes still load every story with a log for a cover, and so does a newcomer while one of the other two homes is down.
- Logs that release 0.3.0 left look like quarantines, so the first reboot after the upgrade loads their stories.
