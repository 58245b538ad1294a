# An empty member of ZooKeeper kept a dead node from being replaced

An empty or copied member now votes without a dead host, if the last member has every write that any node has seen.
And a power cut no longer empties a member, because the node fsyncs ZooKeeper's snapshots.

**How it showed.** In [seed 4101 of the independent check](../../runs/promise-checks.md#seed-4101-at-fbd07aaa), n1 died and was not replaced in 150 s.

**The cause.** We guessed that n2's member had been stuck for minutes, since its log said "damaged files" two minutes earlier. It had recovered from that in 9 s.
But the round before had wiped n2, which listened again only 7 s before n1 died. A node starts ZooKeeper 3 s after it has caught up, which was 8 s after it listened.
So the empty member never heard from n1, and by its rule could not vote.

**A second bug.** Three times in that run, and in two short runs of our own, a power cut left a member with a log and no snapshot, and it emptied itself.
ZooKeeper fsyncs only a snapshot that a leader has sent. The first one, of the empty tree, was never fsynced. Nor were the three that are kept when old ones are deleted.
In one of our runs a blackout with one lost disk so cost all three members.
Our first fix fsynced the snapshots before a member started, and before it deleted any. The next run emptied a member all the same, probably because a new leader writes over its snapshot in place.
So `DurableSnapLog` now has ZooKeeper write every snapshot as it does a leader's.

| Option for the first bug | Verdict |
| --- | --- |
| Start an empty member at once | It narrows the gap to a few seconds, and takes processor time from the refill. |
| Let the empty member vote after a long wait | It could forget writes that nodes have acted on, and the replacement would be late by that wait. |
| **Ask every node for the last write that it has seen** | Built. Nodes already keep that number, to find out a rolled-back member. |

**The price.** A write is forgotten if only the emptied member and the dead one had it, and no node that answers had recorded it. A node records it within one turn of its loop.
The homes write placements back, and R13 survives a number that is given out twice. `cluster retire`, which was the way out, took the same risk with no evidence.
The rule needs a node that is no host. So a cluster of three still waits, and has nothing to replace a node with anyway.

**The tests.** `EmptyMemberTest`, which was expected to fail, `RejoinPolicyTest` and `ZooKeeperFolderTest`.
In two short runs of the check, a host died just after a blackout that cost a disk, and its replacement began 27 and 29 s later. In the first, the other host's member was still empty.
The second had `DurableSnapLog`, and its power cuts emptied no member.
