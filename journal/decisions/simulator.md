# The simulator

We run the shipped node and laptop code on one thread, in a made-up world of clocks, disks and TCP
streams that one seed determines. An oracle reads the messages and the disks' bytes, so it checks
each promise at the moment that it is made, and any failure can be replayed.

## The problem

A fault run on real processes tries a few dozen faults in a quarter of an hour, and sees a node only
from outside. It cannot tell whether an edit was on two disks *at the moment* of its
acknowledgement, and it cannot repeat a race. The node and the laptop are state machines that are
handed their clock, disk and network, so the code that we ship can run in a made-up world instead,
on one thread, from one seed.

```
./quillhouse simulate                      2,000 seeds; --seeds N, --endless, --sightings
./quillhouse simulate --seed 7 --trace     one run again, message by message
```

A run is a storm of typing and faults (the 38 kinds are in `FaultKind`), a healing, five quiet
seconds and the final checks. Most have 3 to 9 nodes and 2 to 8 laptops; one in 300 has 12 to 30
nodes and 50 to 300 laptops. A seed replays only on the code that it ran on, so the seeds here and
in [bugs.md](../bugs/earlier.md) are a record, and mean other runs today.

## Choices

**The oracle listens on the wire and reads the disks.** Asking nodes what they have saved would
check their opinion. So each reply to a laptop is decoded as it is sent, and each disk's contents
are worked out from its bytes. A step that any node has called saved must be on two disks then and
after every later write, and in every later open and read. Every text is compared with a second,
naive build of the tree, with one object for each character.

**The network is TCP, not datagrams.** Dropping and shuffling single messages would test a protocol
that we do not have. A cut stalls a stream, and the stream retries at doubling intervals, so it
stays dead long after the cut has healed, and longer in one direction than in the other. That found
a laptop that never redialled a node which it could hear.

**Each seed allows a few kinds of fault, and half of the seeds have a theme.** With the kinds drawn
evenly, seeds 1,000 to 3,499 showed one new bug, and one that a real cluster had just shown too. A
theme is one thing to test (moves, lost disks, equivocations) with a few things that make it hard
(cuts, crashes, slow disks). With themes, seeds 0 to 11,999 then had 12 failures from at least four
new bugs. That is no controlled comparison, since there were more seeds too; but nearly all of the
failures had the equivocation theme.

**The fault injector stays within what we promise, so that the oracle need not excuse anything,**
where that can be done. A shard loses a disk in a second rack only when its three homes say that the
first loss has been made good, and the oracle holds them to that claim
([stale-words.md](stale-words.md) has why that is enough). Three cases cost time or an operator, and for
them the five seconds count from a later event. No check is waived. The summary counts them as
`waited`, and a run fails if together they come to more than one seed in 500, plus five.

| Who waits | Exactly when | The five seconds count from |
| --- | --- | --- |
| A shard, for an operator | A disk was lost before a newcomer was complete. Either the newcomer was dead or its disk corrupt when it got its slot, or the home that it replaced was silent and had never been complete. Five seconds after the healing the shard still lacks two homes. | `cluster recover`, after which nothing saved may be missing |
| A laptop, for an address | No list of members that reached it, and that it had time to store, names a living node. No seed has needed this yet, so `ReplacedNodesTest` stages it. | Being given one |
| A clone, for a third home | Its story had a dead home at the healing. Three seconds later the story still lacks three in-sync homes, and a node has quarantined an author of which the clone has all that is saved, and more. | The shards having settled. It is offline until then. |

The first of these used to end the run unchecked.

Nothing else is allowed for a forger. There was once a second, wider cap for what a lost vote on a forged
id could do, and it hid that saved text was being lost: [forged-ids.md](forged-ids.md).

Our first excuse was far wider. It allowed any read of any story to be stale, from a rollback and
half a second of any silence until the disk had caught up. That covered part of 5% of all runs.

## The long run

**No long run has passed since pledges replaced the allowances.** Each campaign on today's faults
has found a few new failures. Every fix changes what the seeds draw, so the evidence for each is a
scripted test ([holes in the rules](holes-in-the-rules.md), [cloned laptops](cloned-laptops.md)).

| Commit | Seeds | Wrong answers | Stalls | A broken invariant | Excused |
| --- | --: | --: | --: | --: | --: |
| d9f7519 | 80,000 | 3 | 2 | | 1 |
| e950528 | 72,000 | 1 | 5 | 9 | 8 |
| 1d910147 | 72,000 | 1 | 3 | 0 | 5 |

All are fixed. The last two, seeds 3055631 and 3083476, were [a dispute that two homes could not
settle](disputes.md).

Shorter campaigns followed that change. Of 17,000 seeds before 0c401867 and 15,927 just after it, two
failed: each lost two of a shard's disks, which the injector had not meant, and now calls the
operator. At 8ac2f818, 11,441 fresh seeds passed, 5,441 of them chosen for having clones. At
ba92ee55, seeds 8,000,000 to 8,025,999 passed.

### Before pledges

Seeds 50,000,000 to 50,101,999 **all passed** at commit 1f364de, and again with the same
fingerprints at 16b51d4. They ran as 30 ranges on 30 machines, in under two minutes: 1.8 billion
steps and 500 simulated hours. Of them 143 were excused as [outside the
promises](../../docs/maintain/design.md#outside-the-promises): 129 for a rollback that nobody could notice and
that lost a vote on a disputed id, 12 for a stale read after such a rollback, and 2 for a disk lost
while a lost home was being replaced. In about 1,300, a forger's own steps were on fewer than two
disks after a lost vote, which was allowed then and [is not now](forged-ids.md).

### The first long run

`./quillhouse simulate --from 140000 --seeds 100000 --threads 12 --failures 100 --sightings`, at
commit 13c4ad0, took 22.5 minutes and 210 CPU-minutes on a shared machine with 32 cores. That is
1.68 billion steps and 448 simulated hours (fingerprint 47394e7b17e84b60). **Nine seeds failed.**
None lost an honest edit or gave a stale read.

| Seeds | What happened | Whose fault |
| --- | --- | --- |
| 207522, 239177 | All three founders died and were replaced, one by one, while a laptop stayed connected. It hears of members only when it is welcomed, so it knew no live node, and stayed unsaved. | The system's. Fixed: a node tells its laptops when the members change, and they keep the list on disk. |
| 229557 | A laptop was told to reopen a story, and its Open never arrived; it had had one-way cuts. It was still behind after five seconds, because it allowed a catch-up 3 s before its usual timeout began. | The system's. Fixed: that allowance is only for a node that answers a ping. |
| 182086, 186470, 205999, 225950 | A forged id was in dispute, and a home was replaced that its successor had not heard for a second. A saved forged step was then set aside, or saved with other content. | The hole described below. The simulator looks for it too seldom to excuse every case. |
| 209712, 228299 | A connection that had been reset went on sending, so its stream had a gap. The node hung up, as it should. | The simulator's. `SimSocket` now sends nothing after a reset. |

Of these seeds 20,576 wiped a disk, 13,269 rolled one back, 7,971 lost a node for good, 42,373
deleted a shard after a move, 17,953 had a dispute, 5,229 a slow reader and 1,674 sent a page. Each
kind of fault came up in at least 9,259. Stale reads were excused for part of 5,094 runs, and 149
runs ended early as outside the promises.

After those fixes, and with the excuses narrowed, seeds 2,000,000 to 2,019,999 all passed at commit
972ffa0 (fingerprint d4c6c9e83f0f713e). A stale read was excused in 3, and a forged id in dispute in
33.

Three earlier attempts were stopped, to change the code or the simulator. They passed 10,000, 15,000
and 55,000 seeds, with four, no and three failures.

## Equivocation

Half of the bugs that it found come from one id with two contents, which looked like a corner and is
really consensus. In the worst case honest people lost acknowledged edits from a disk: a home took
an edit that built on a forged id while it had the *other* content under that id, voted for it, and
later set both aside. Now no unsaved edit rests on another author's unsaved ones. That rule had been
[rejected](holes-in-the-rules.md) because it deadlocks after a restart. It does not, since an edit
in a home's log proves that what it needs was saved.

One hole stayed for a long time. Homes A and B have X and Y, and C's disk is lost: C may have voted
for either, and only C may have known the result. [forged-ids.md](forged-ids.md) tells how it was
closed.

## Where the simulator itself was wrong

- It started the monotonic clock below zero, and 291 of the first 500 seeds failed. Both real clocks
  start at zero, so `Clock` now says so.
- It took two disks that agree as deciding an equivocation, though they were one replica slot's old
  and new holder. Now the first content that is given out decides.
- It called a page that repeats steps of the one before a fault. R4 forbids only gaps.
- It wanted a reopened story to count as saved before the laptop had synced its own file; it judged
  a disk failure after the disk had been fixed; and it let a forger's stalled connection type after
  the healing.
- It delivered messages to a node that had been killed while paused.
- Its substitute for Helix asked to join each shard too seldom for any move to start.

## Planted bugs

Each is a file in `trials/planted`, and the suite now runs them all
([testing.md](../../docs/maintain/testing.md#planted-bugs)). The seed is the first from 0 that fails, at commit
2c144f9.

| Bug | Seed | What fails |
| --- | --: | --- |
| `acknowledge-one-copy` | 0 | a step is on one disk when it is called saved |
| `skip-fsync` | 0 | the same |
| `answer-before-catching-up` | 1 | a read lacks what was saved |
| `answer-on-one-home` | 0 | the same |
| `plain-fugue` | 0 | the text is not that of R2 |
| `plain-fugue-parent` | 11 | a run is split |
| `drop-held-edit` | 34 | a laptop is unsaved after five seconds |
| `delete-shard-early` | 69 | a move never ends (on an earlier commit, seed 37: a saved step is on one disk) |
| `delete-the-neighbour` | 0 | the text is wrong for its edits |
| `copy-from-one-home`, `trust-rolled-back-disk` | 1 | a read is answered with two disks lost |
| `count-any-content` | 12 | an id is given out with two contents |
| `hold-without-bound` | 61 | 45 MB are held |
| `laptop-reuses-author` | 20 | an id is used twice |
| `laptop-skips-fsync` | 41 | a laptop has lost an edit that it reported saved |
| `vote-again` | 2, at e4cfaf6 | an id is given out with two contents |
| `anti-entropy-only-at-start` | 150 | copies differ after five seconds |

Two of them passed 2,000 seeds at first, and each showed a gap in the simulator. Laptops' disks were
as fast as nodes', so an acknowledgement never overtook the laptop's own fsync. And laptops that
vanished kept their stories in memory for two minutes, so live subscriptions did all the repairing
and repair was hardly needed.

## What it does not reach

JaCoCo, over the first 2,000 or so seeds, saw 2,586 of 2,652 lines of `sync.node` run, and 1,116 of
1,192 of `sync.laptop`. Pages, parking, snapshots, unloading and rival placements are among them.
The rest is malformed input, roles, the limits on size and rate, a laptop's failed disk or more than
1,024 stories, and a laptop resending what a cluster lost after acknowledging it. Sign-offs were
written later, and are not driven.

Work takes no time here, so it says nothing about overload of the processor. RocksDB, Netty, TLS and
Helix are not in it: a node's write is whole or absent, and a corrupt disk is one that reports it.
Slow readers are mostly made by pretending that a queue is long.

## New seeds on the last build of 0.2.0

Over 20,000 seeds from 40,000,000 passed at 38992134. The eight large scenarios of `quillhouse model` held there too, in 54 million states.

At f0c71d1c, **seed 50000215 fails**: two racks do not answer a read while the third is cut off. Two of its five nodes die in the first half second, and a third is cut off at 2.2 s.
The last two pledge every edit, but one has no witness left to note that, and so says nothing. By its trace this is the listed stall of a node whose witnesses go within 5 s of each other.
The oracle allows that stall at the end of a run, but not in this earlier check. We left the oracle as it is. Nothing is lost or wrong up to that point.
**Seed 60000894 fails in the same way,** with nine nodes: one witness dies, and the other's rack is cut off 1.7 s later. Release 0.1.0 had no witnesses, and would have gone on with those two homes.
That search ran for half an hour on two starved threads, and passed over 5,000 other seeds.

At af76c0e1, five minutes on 32 cores ran over 20,000 seeds from 70,000,000, and four failed.
Seeds 70006684, 70008988 and 70012217 fail the same check of two racks. We did not read their traces.
**Seed 70018035 is of a new kind.** With a cloned laptop, a wiped disk and one-way cuts among its faults, a node delivers the clone's steps 10 and 11, and the oracle has not seen step 9 published.
The receiver may have had that step as its own, in which case the oracle is wrong. There was no time to find out.

## Seven seeds, explained

All replay at b594d31b, but for 91000859, which needs 42f9f8a8.

| Seeds | What the trace shows | What changed |
| --- | --- | --- |
| 91010794, 91013593 | [A late word on an earlier start](../bugs/replication/a-late-word-on-an-earlier-start.md) | The product |
| 70018035 | Two homes had pledged step 9, and all three had it on disk. Only a standby knew that, and its stream may begin anywhere. The oracle learns a clone's steps only from what is sent. | The oracle takes the earlier steps from that node, and checks them as if they had been sent. |
| 91000531, 91000859, 91001672, 91002183 | A node dies for good, and the check cuts off another rack before a home has replaced it as a witness. The other two homes then get nothing witnessed. | Nothing. It is [still open](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md). |

The last is a stated limit of promise 14, and [no rule can lift it](../../docs/maintain/design.md#outside-the-promises). For a while the check started the dead witness before it demanded the answer. [That allowance is gone](simulator-allowances.md#removed).

With only those changes and that allowance on top of b594d31b, five of its six seeds pass. 91002183 gets further, and meets [a witness that is a home](../bugs/disks/one-loss-took-a-home-and-its-witness.md) in the stricter check of a power cut.

We then ran 5,000 new seeds from 92,000,000 and 6,000 from 93,000,000, at the commit "Keep retired founders from founding a second cluster". **93005661 [fails](../bugs/replication/a-former-home-keeps-its-copy.md)**: a node that left a shard two moves ago never deletes its copy, though three homes are in sync.
Three nodes had died within 2.3 s, and the three homes had noted the placement. We think that a pair of its witnesses was dead, and so was the replaced home, which would have to stand in. Such a node claims nothing, so it may not need that witness. We have not tried it.

## The search after the last change of the rules

At the commit "Hand a shard over before rejoining it", the suite's 5,000 seeds and 1,000 disputes pass. There was time for 8,000 new seeds, in blocks of 1,000 from 95,000,000, and not for the 30,000 that we wanted.
95020318 fails: on six nodes, a rack is cut off 0.6 s after a witness died, which is [the open stall](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md).
Two changes earlier, 5,000 seeds from 94,000,000 met it once too.
