# Shards and placement

Story ids are hashed into 256 fixed shards, and each shard is stored on three nodes in different
racks, picked by rendezvous hashing. A shard's placement has a number that only grows, and changes
by one home at a time (R13, R14).

## The problem

A million stories must be spread over 3 to 30 nodes so that losing a rack loses no data. Any node
must find a story's homes without asking anybody, since ZooKeeper may be down. And when a node
joins, dies or retires, little should move, and quorums must go on overlapping while it does.

## The unit that is placed

These were reasoned. We never compared 256 with another number.

| Option | Verdict |
| --- | --- |
| Each story by itself | A million placements to agree on, and to compare in [anti-entropy](anti-entropy.md). |
| Fixed groups of three nodes | The cluster grows only by threes, and a lost node is refilled from just two peers. |
| Ranges of ids that split as they grow | Needs agreement on each split, and ids with one prefix land together. |
| **256 hashed shards** | Chosen. About 26 for each of 30 nodes, and every node can keep the whole table. |

The hash is FNV-1a followed by the finisher of SplitMix64, since FNV alone spreads similar names
badly. Disks depend on it, so it can never change.

## Which nodes get a shard

These were measured in the trial of Helix that came before the design (commit 6b33ef3,
`trials/earlier/helix`): 30 nodes, with the copying faked, and mostly one run each.

| Strategy | Shards on a node | Copies moved when a node joins | When one retires |
| --- | --: | --: | --: |
| Helix's CrushEd | 25 to 26 | 47 | 52 |
| CrushEd, for each rack separately | 25 to 26 | 64 | 54 |
| Helix's WAGED | 25 to 26 | 22 and 50, in two runs | 25 |
| **Rendezvous hashing** | 18 to 32 | 25 | 32, which is what that node held |

Helix's own strategies are more even. But CrushEd also moved copies in racks where nothing had
changed, and WAGED told returning nodes to drop 33 to 83 shards before they had caught up.
Rendezvous hashing moves only the share of the node that came or went. It is also about ten lines,
and a pure function of the members, so a new cluster knows its first placement without ZooKeeper.
`RackStrategy` gives Helix the same function.

The price is balance: the fullest node had 32 shards where the mean is 25.6.

## Moving a shard

Only one home changes at a time, and only while the two that stay have complete copies. The newcomer
copies from two nodes before it votes. Every vote and report names its placement, so those from
different placements are never added up.

Helix's assignment is only advice. In the trial, retiring a rack's only node made it drop all 256
copies with no replacement. So a former home deletes a shard only when all three present homes
confirm that they have everything it has. A node copies at most 32 shards at once, since each of
those has only two complete copies meanwhile.

Our first rules for moves had several holes, such as a ZooKeeper that gives one number out twice, or
a newcomer that is replaced before it has finished. [Holes in the rules](holes-in-the-rules.md) has
each.

## Limits

- At 300 nodes each would be home to two or three shards, and some to none. Splitting shards is not
  built.
- Sharding does not spread one hot story. Its three homes take every key, and its readers are spread
  over guests ([fan-out](fan-out.md)).
- 30 nodes held 6.4 times as many laptops as 3 did, which missed the target of 8
  (`docs/performance.md` at efbf1d5).
