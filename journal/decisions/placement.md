# Shards and placement

Story ids are hashed into a number of shards that `init` chooses, 1,024 by default. Nodes form fixed
triples, one from each of three racks, and each shard is stored on one triple.

## The problem

A million stories must be spread over 3 to 300 nodes so that losing a rack loses no data. Any node
must find a story's homes without asking anybody, since ZooKeeper may be down. And when a node
joins, dies or retires, little should move, and quorums must go on overlapping while it does.

The first design had 256 shards, placed by rendezvous hashing. At 300 nodes some would have had no
shard. At 30, each node replicated with 20 peers, so few of its messages shared a packet.

## The unit that is placed

| Option | Verdict |
| --- | --- |
| Each story by itself | A million placements to agree on, and to compare in [anti-entropy](anti-entropy.md). |
| Ranges of ids that split as they grow | Needs agreement on each split, and ids with one prefix land together. |
| **A fixed number of hashed shards** | Chosen. Every node can keep the whole table. |

The hash is FNV-1a followed by the finisher of SplitMix64, since FNV alone spreads similar names
badly. Disks depend on it, so it can never change.

## How many shards

We expected to need 4,096, because hashing deals few shards unevenly. But triples are dealt their
shards exactly, so 1,024 are more even than 4,096 hashed ones, and cost a small cluster less. The
times are three alternating runs of three nodes with no stories, on one busy machine.

| Shards | On each of 300 nodes, hashed | In triples | Idle CPU of a node, ms/s | Start, s | Restart, s | Add a node, s |
| --: | --: | --: | --: | --: | --: | --: |
| 256 | 0 to 9 | 2 to 3 | 43 to 48 | 3.5 to 5.3 | 2.1 to 5.0 | 9.6 to 12.0 |
| **1,024** | 3 to 20 | 10 to 11 | 45 to 51 | 3.8 to 5.8 | 2.7 to 3.7 | 12.0 to 18.9 |
| 4,096 | 23 to 60 | 40 to 41 | 58 to 70 | 3.0 to 5.5 | 2.5 to 6.6 | 25.0 to 31.6 |

Adding a node takes about 3 s longer than with 256, since each shard's move is a write to ZooKeeper.
Other work no longer depends on the number: anti-entropy has 16,384 buckets in all and visits only
the node's own shards, and a backup lists up to 16 shards in one request. The cluster's status had a
hidden cost in the square of the number (0.7 s at 1,024, now under 0.1), which a browser test found.

## Which nodes get a shard

These were measured in the trial of Helix that came before the design (commit 6b33ef3,
`trials/earlier/helix`): 30 nodes and 256 shards, with the copying faked, and mostly one run each.

| Strategy | Shards on a node | Copies moved when a node joins | When one retires |
| --- | --: | --: | --: |
| Helix's CrushEd | 25 to 26 | 47 | 52 |
| CrushEd, for each rack separately | 25 to 26 | 64 | 54 |
| Helix's WAGED | 25 to 26 | 22 and 50, in two runs | 25 |
| Rendezvous hashing | 18 to 32 | 25 | 32, which is what that node held |

Helix's own strategies are more even. But CrushEd also moved copies in racks where nothing had
changed, and WAGED told returning nodes to drop 33 to 83 shards before they had caught up.
So Helix is given our own function (`RackStrategy`), and a new cluster knows its first placement
without ZooKeeper.

That function was rendezvous hashing until de5d6059, and is now `Triples`. Each node keeps the
number of a triple for life. Each shard has a fixed order of preference among those numbers, and
takes the first nodes in it that are in different racks. As before, a node that comes or goes moves
only its own share. These are counts, for 1,024 shards:

| Cluster | Shards on a node, hashed | In triples | Mean peers, hashed | In triples | Pairs of disks that share a shard, hashed | In triples |
| --- | --: | --: | --: | --: | --: | --: |
| 30 nodes | 86 to 122 | 102 to 103 | 20.0 | 2.0 | 69% | 7% |
| 90 nodes | 20 to 53 | 34 to 35 | 40.9 | 2.0 | 46% | 2% |
| 30, less one that was replaced | 90 to 131 | 102 to 117 | 19.3 | 3.2 | 69% | 11% |
| 30, and one added | 75 to 122 | 93 to 103 | 20.6 | 3.2 | 69% | 11% |
| Racks of 12, 10 and 8 | 69 to 148 | 85 to 128 | 19.7 | 6.3 | 68% | 22% |
| Five racks of 6 | 84 to 116 | 102 to 103 | 24.0 | 2.0 | 83% | 7% |
| 30, and later a fourth rack of 10 | 60 to 95 | 51 to 92 | 29.9 | 16.5 | 77% | 42% |

We ran `bench capacity` with TLS on two clusters of 30 VMs of one core, side by side, and then
swapped the machines. Triples were faster in every try at an equal load, so they stay.

| Machines | Laptops | Seen p99 in ms, hashed | In triples | Machines' CPU, hashed | In triples |
| --- | --: | --: | --: | --: | --: |
| First way round | 2,500 | 132 | 85 | 83% | 74% |
| First way round | 5,000 | 200, 178 | 96, 150 | 97% | 91% |
| Swapped (7210bd4b) | 2,500 | 88, 177 | 38, 85 | 81% | 70% |

The price is that when two disks of one triple are lost, all its shards stop, where hashing would
stop a few. And a dead node's readers and its rebuild fall on two peers. We killed and wiped one of
30 nodes under 2,500 laptops, once each way, and saw no rise in its two peers' CPU beyond the spread
among the others (19 to 36% of a core). But it had few stories, and the rebuild was not timed. A
rebuild of a full disk from two peers is **not measured**.

## Moving a shard

Only one home changes at a time, and only while the two that stay have complete copies. The newcomer
copies from two nodes before it votes. Every vote and report names its placement, so those from
different placements are never added up.

Helix's assignment is only advice. In the trial, retiring a rack's only node made it drop all its
copies with no replacement. So a former home deletes a shard only when all three present homes
confirm that they have everything it has. A node copies at most 1/8 of the shards at once, since each of
those has only two complete copies meanwhile.

Our first rules for moves had several holes, such as a ZooKeeper that gives one number out twice, or
a newcomer that is replaced before it has finished. [Holes in the rules](holes-in-the-rules.md) has
each.

## Growth

Each node had a VM of one core, and each laptop Hocuspocus's load. A try is 12 s, after 8 s of
warming up. Each search followed one longer try, which warmed the nodes.

| Nodes | Laptops held in the search | Seen p99 there, ms | The longer try: laptops | Its seen p99, ms |
| --: | --: | --: | --: | --: |
| 3 | 500, 250 | 53, 66 | 500, 500 | 57, 63 |
| 9 | 1,500 | 83 | 1,500 | 74 |
| 30 | 2,500 | 85 | 5,000 | 96 |
| 90 (80ff4219) | 1,750 | 63 | 7,500 | 155 |

**Both targets are missed.** 30 nodes held 5 times the better search of 3, against a target of 8,
although the longer tries are 10 times apart. 90 nodes held 0.7 times what 30 did, against 2.5. They
just missed at 3,750 laptops, with 106 ms. There is only one search at 9, 30 and 90 nodes.

These machines were too small to show growth well. Their virtual network takes most of the one
core: at 90% busy, the node had 34%. So packets decide, and the slowest of many machines sets the
p99. The same load on the same three nodes gave 57 and 232 ms in two tries. Two costs do grow with
the cluster:

- **Every node pings every other five times a second.** An idle machine was 6% busy at 3 nodes, 15%
  at 30 and 29% at 90. Commit 7210bd4b pinged a peer that shares no shard and no open story once a
  second, which made that 13% at 90, and the p99 at 7,500 laptops 100 ms against 125. It passed
  1,000 seeds, but **gave a wrong answer** in `RolledBackDiskTest`: those peers are also the
  witnesses that a disk was rolled back (R11), and their memory was now a second older. It was
  removed in 5b895ee7. The next section has the design that was kept.
- **A story with more than 64 laptops is followed by most nodes.** In this load that is one story
  for each 1,250 laptops. Commit 80ff4219 redirected the rest of them to its other two homes.
  At 90 nodes and 7,500 laptops the p99 was 155 ms against 125 before, with no fewer
  packets, so it was removed. The two builds also differ in other commits.

The runs are in `trials/results/placement` and `trials/results/earlier`. Some name a commit as it
was before a rebase: 8782c81 is de5d6059, 9e1f41cd is 7210bd4b, and 51ef3224 is 80ff4219. The swapped
search in triples was stopped before it wrote its file, so its 85 ms is from its log.

## Fewer pings

The runs above show a cost for each node that does not depend on the load. Going by the slope of the
tries, 30 nodes would use 6.5 cores with no laptops and 90 nodes 12, while 1,000 laptops add only 0.6
and 1.4. At 90 nodes each sent 890 pings and heartbeats a second, and took 60 keys. Part of the rest
is probably the compiler, since a node with so few keys is never warm.

Now each node has fixed **witnesses**, two in every rack (`Witnesses`). They, its fellow homes and the
guests of its stories ping it five times a second, and all others every 1.8 s. So a rollback is still
noticed, which `LargeClusterTest` checks with 30 nodes. If all of a node's witnesses and fellow homes
are down, the remaining memory of its disk is up to 2 s old, where it was 0.2 s.

| Nodes | Messages a second from an idle node, before (calculated) | After (counted in the simulator) |
| --: | --: | --: |
| 3 | 24 | 24 |
| 9 | 84 | 57 |
| 30 | 294 | 81 |
| 90 | 894 | 147 |

That still grows, by one message a second for each node. **The targets have not been measured again.**
The other cause is untouched: the p99 of a story that is spread over many machines is the slowest's.

## Limits

- Splitting shards is not built. To change their number, restore a backup into a new cluster.
- Nodes never change triples, so a fourth rack that is added later gets less than its share.
- Each node's status lists every shard, in 108 KB. At 300 nodes the cluster page would gather 32 MB
  every two seconds. Nothing above 90 nodes has been run.
- Sharding does not spread one hot story. Its three homes take every key, and its readers are spread
  over guests ([fan-out](fan-out.md)).
