# The simulator's operator never comes for one failure

A seed fails if a shard needs the operator, and has met only one failure since it was last whole. Ordinary seeds hardly ever try that, so `simulate --single-failures` runs moves amid failures that never overlap.

## The problem

About twelve seeds in a hundred call the operator, and count as passed. Nobody knew how many of those had only one failure at a time.

## The method

`OverlappingFailures` counts, for each shard, the failures since it was last whole.

- **A failure** is a crash, a pause, a cut, a dead node, a failed or lost disk, or an outage or loss of ZooKeeper. Moves, delays, lost packets and whatever clients do are none.
- **A power cut is one**, however many machines it takes. If every node had its witnesses, it is one even if it also costs a machine or a disk. Otherwise that loss is a second, since [no protocol can go on](waits-that-remain.md#forced).
- **A staged fault of two parts is two**, such as two lost disks. So is each founder's missing record.
- **A failure lasts** until it is repaired, every node runs and has what witnesses it can have, and the shard has three homes in sync.

The count is of the shard's last episode, so it also catches a seed whose earlier failures overlapped. It errs the other way in one respect: a failure counts against every shard, even if it hit other nodes.

## The counts

| Runs | Seeds | Needed the operator | After one failure |
| --- | --: | --: | --: |
| Ordinary, before the two fixes | 350 | 43 | 0 |
| Ordinary, new seeds, after them | 4,200 | 520 | 0 |
| Single failures, before the two fixes | 400 | 19 | 8 |
| Single failures, the seeds that guided the fixes | 1,200 | 42 | 0 |
| Single failures, new seeds | 400 | 16 | 1 |

The third column adds up the seeds of each cause. In the runs of single failures, its other seeds had a power cut that cost a disk while some node lacked witnesses. We aimed at 30,000 new seeds, and five busy cores ran about four a second.

**One is left.** In seed 740000288 a node took its slot back before it had finished handing over, since a cut had held that up. A power cut then cost a fellow home's witness. We read it as [the rejoin with an old copy](../bugs/replication/a-disk-lost-during-a-move.md#a-second-look), which is open, and did not stage it. The simulator has no allowance for it.

Our first definition took any power cut that cost a disk for one failure. Of the ten seeds in 200 that then failed, most had a rack with one node, and so no witnesses. One had two deaths 2.4 s apart, of which we had called the first over while the dead node was still a witness.

One ordinary seed in 1,500 then failed through our counting: a staged fault restarted a node seconds later, beside a dead one, and that restart was not counted.

The ordinary seeds show little here, since they have 4 to 60 faults in a few seconds. The new runs found [two real bugs](../bugs/replication/a-power-cut-amid-moves-needed-an-operator.md).
