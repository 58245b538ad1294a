# The engine: Helix runs the cluster, and edits need no leader

Edits are replicated with no leader, by our own code on Netty and RocksDB, because every engine that
we tried was slower to save and to get over a failure. Apache Helix, on an embedded ZooKeeper,
decides only who is in the cluster and where shards belong, and is never on the path of a keystroke.

## The problem

Thirty nodes must agree on who is alive, where each shard belongs, and what moves when a node dies,
joins or leaves. That has been solved many times, and we did not want to solve it again. But a hot
story cannot wait for an election, and most engines that would store the edits for us make it wait.

## What was tried for the edits

These are earlier trials, made before any of this code: six nodes in three racks, fsync on two
before the acknowledgement, 10,000 edits a second, one run each on a shared machine. Their source is
in commit 6b33ef3, under `trials/earlier`, without its build files and drivers.

| | Save p50 / p99, ms | Worst on kill / pause, ms | All copies complete after a 30 s silent cut |
| --- | --- | --- | --- |
| Kafka 4.4 | 15 / 35 | 3,400 / 2,300 | 0.9 s |
| Ratis 3.3, 12 groups | 7 / 13 | 540 / 750 | over 20 s; 0.5 s with a watchdog |
| Cassandra 5.0 | 7 / 17 | 65 / 151 | 13 s; 6.9 s with a hack |
| BookKeeper 4.18 | 2.7 / 7.2 | 260 / 80 | not in 10.8 s |
| Leaderless on Pekko and RocksDB | 1.9 / 4.0 | 111 / 38 | 24 s or more |
| **Leaderless on Netty and RocksDB** | **1.3 / 2.9** | **27 / 29** | **0.8 s** |

The leaderless trials did less than the others: no digests and no moves. Their save times are also
from a quieter run than their faults; in the run with the faults Netty had 2.3 / 6.4 ms, and Pekko
3.3 / 19.7. Still, the reason for the gap is not tuning. Edits commute, so putting them in order
buys nothing and costs a failover. So the edits have no leader, and an engine is kept for the one
thing that does need agreement: membership and placement. Helix does that and stores no data. A
roster in Ratis, with liveness and delays of our own, was the alternative, and was not built.

## How Helix is used

Helix keeps the live instances, waits before it gives up on a dead one, evacuates a retiring one,
and publishes an assignment. ZooKeeper also puts changes of placement in order. Each node compares
the assignment with the shards on its own disk, and asks to join those that it lacks. Whether that
is safe is for the nodes to decide (R13, R14), never for Helix.

### State transitions lost

The plan was Helix's usual way: OFFLINE, CATCHING_UP, HOME, with a message for each step. Commit
`dc72810` has it, with steps that do nothing and no throttle, which is the least that it could cost.
The commit after it has a model with one state, and so no messages. Three processes with only this
package in them, pinned to two cores, for their first 35 seconds; two runs each:

| | Processor time, all three | Last work of the start done at | Largest process |
| --- | --- | --- | --- |
| Transitions | 39.7 s, 35.1 s | 20.1 s, 17.1 s | 189 MB, 201 MB |
| **Assignment only** | **20.5 s, 20.5 s** | **9.3 s, 10.3 s** | **138 MB, 131 MB** |

Transitions would be paid again with every new session. They are also a second account of what a
node has, which a rolled-back ZooKeeper makes wrong; and a step that waits for a shard that cannot
move holds a place in the throttle. What we gave up is Helix's throttle and its external view.
`ShardMover` has its own throttle, of 1/8 of the shards, and `quillhouse status` asks the nodes.

### One way to recover

With no state to replay, joining is cheap, so a session is never resumed. After any break a node
starts a new one, and it and ZooKeeper each take what is newer from the other. A first start, a
wiped ZooKeeper and a rolled-back one are then the same code, which runs every day. For that,
everything must merge: placements by their number, and the list of members (`Roster`) by only ever
growing.

ZooKeeper is therefore not trusted with anything that cannot be had again, and a damaged member may
be emptied. The same goes for replacing a member. ZooKeeper's `reconfig` needs a majority, which is
just what is missing when it matters; so the roster names the members, and they restart when it
changes. For a moment the old and the new list could each have a majority. The worst that does is to
give a placement's number out twice, which R13 allows for.

### Who may vote

At first a member voted with whatever disk it had. But an empty or old member and one that merely
lags are a majority: they elect one of themselves, forget what the third has, and give out placement
numbers twice. R13 survives that, and it should not have to.

| Option | Why not |
| --- | --- |
| Join as an observer, and become a voter later | The others count it as a voter unless their lists change too, which takes `reconfig` and a majority. |
| ZooKeeper's own `db.autocreate=false` | It keeps an empty member out, but not an old one, and someone must still decide when all are empty. |
| Always wait for all three | One dead ZooKeeper host and one restart would stop all moves. |
| **Ask first** (`RejoinPolicy`) | Chosen. None of the others was built. |

Three of the nodes also host a member of ZooKeeper. A member that starts asks the other two how far
their logs go, and does not vote until any leader that it could help to elect has every transaction:

- **All three answer.** The member with the newest log may vote, and so may one that is behind, but
  never two that are behind. So the newest wins the election. A follower copies its leader before it
  counts for a write. If all three are empty, that is all there is, and they begin again.
- **Two answer**, for three seconds. They go on only if neither is empty, and no node that can be
  reached was ever told of a later transaction. Each node keeps that number on disk. `init` marks
  the first members as new and not lost, so any two can found a cluster.

The first version had three races, all found by reading, and none ever seen. Each let an empty
member in beside one that lagged.

| The race | Now |
| --- | --- |
| The laggard said that it was serving, having lost its leader without knowing yet. That was taken for harmless. | Any member that is behind keeps the empty one out. |
| The laggard had been let in while the empty one was down, and had not said so yet. The empty one went first by its name. | The one that has more goes first, which no timing changes. A member also says that it is voting, and then asks again. |
| The newest had logged a write that it had not applied, and reported too little. | It reports its log. |

An *old* member that has more than the laggard still relies on being heard by it. To close that gap,
the newest member would have to choose which of the two may vote, and remember its choice on disk.
It stays [outside the promises](../../docs/maintain/design.md#outside-the-promises).

The price is that with one ZooKeeper host dead and another wiped, moves wait until the dead one is
back or retired. The limit is that of R11: a rolled-back disk goes unnoticed if a second member is
dead, the third lags, and no node that remembers can be reached.

### A failed disk

The node deletes its live-instance record through another ZooKeeper host, waiting three seconds at
most, and stops. Its own session and its own member may be stuck on that disk. The wait before it is
replaced still applies: a disk that has filled would otherwise pour its shards into its rack-mates',
which are as full.

### Silent cuts

`faults --faults keeper-cuts,keeper-cut-off`, on six nodes and a busy machine. Each member in turn
is cut off from everybody, then cut off from incoming packets only, then cut from the other two
members alone; then all three from each other; then the controller's node, until it has been
replaced. In the first run every promise held. The others were back in Helix within 20 s of a cut
that took their member or the leader, and everybody within 8 s of its healing. The controller's node
was replaced after 104 s, with a wait of 90, and had its shards back 5 s after the healing. While no
ZooKeeper host could reach another, the shards whose homes were those three could not save.

The logs showed what no check had. A member that was merely cut off **threw its files away**: the
rule for trap 3 (below) took "my node has a session" for proof that ZooKeeper was working, and that
node's thread was stuck on the dead connection. Now it takes a serving member with an older epoch,
and the round checks for it.

It did not happen in two more runs, one with TLS. The third did each kind of cut to all three
members before the next kind, which hits more of their clients. Every promise held, and a new
controller ran within 17 s. But in three of the nine cuts **one node took 50 s to be back in
Helix**, twice ending in a timeout inside Helix's client.

Helix's own log showed why. The node noticed the silence within 7 s, and then said goodbye to the
silent member before it tried another. That took a participant 10 s, and the controller 34 s more,
since its client went on dialling. `HelixConnection` now leaves the goodbye to a thread of its own.
The seconds until all others were in Helix for good, on nine nodes and 16 laptops, in one run each;
the second was on far busier cores:

| | Cut off from everybody | Incoming packets cut | Cut from the other members |
| --- | --- | --- | --- |
| Before | 18.7, 19.2, 15.6 | 17.0, **50.1**, **48.9** | 12.5, **49.5**, **51.6** |
| After | 20.3, 14.5, 11.8 | 13.9, 10.4, 13.5 | 11.7, 10.0, 11.9 |

## What it costs

Thirty real nodes on one 32-core machine whose load average, from other work, was between 100
and 140. One run.

| | |
| --- | --- |
| The last node takes laptops | 14 s after all were started |
| The first and the last node are in Helix | 30 s, 44 s. Nothing waits for this, and nothing moved |
| Resident, idle | 141 to 162 MB; the three with ZooKeeper 167, 173 and 229 MB |
| Processor time of membership's threads, idle for 30 s | 53 ms; about 350 ms with ZooKeeper's leader and the controller |
| A paused node's empty shards have new homes, with a wait of 20 s | the first move after 28 s, the last after 37 s |

## Traps

1. **Helix does not work with ZooKeeper's password login.** It takes the state `SaslAuthenticated`
   for "not connected" unless the login module's name contains `Krb5LoginModule`. ZooKeeper's
   servers, for their part, insist on the exact name `DigestLoginModule`. Hence
   `NotKrb5LoginModule`, for clients alone.
2. **That login broke TLS.** It looks the server's address up in DNS, the name is remembered, and
   the certificate for `127.0.0.1` was then checked against `localhost`. Setting
   `zookeeper.server.principal` skips the look-up.
3. **A member whose epoch is higher than its leader's never rejoins**, as after an unnoticed
   rollback of the other two. It is emptied after 20 seconds alone, if another member says that it
   serves in an older epoch.
4. **After a night's shutdown Helix's wait has run out for everybody** (read in its source, not
   seen), so it would give the first node back its whole rack. A node takes over others' shards only
   when it has itself been in the cluster for the wait.
5. From the earlier trials, and guarded against without being seen again: the controller can stamp a
   live node as offline; a restarted node sleeps until its old live-instance record expires; and
   TCP's back-off keeps a member out of elections after a silent cut.

## Wrong guesses

- *A founder has started once it answers.* It answers seconds before it is in Helix, and lost its
  shards in between. Now nobody takes over the shards of a node that answers.
- *The roster can travel through ZooKeeper alone.* Two members lost their disks, and one of them had
  taken over from a retired member, which its configuration did not say. Without it there was no
  majority, and without a majority it could not be told. Now a node asks its neighbours.
- *Closing a session is quick.* With its server paused, a node spent over 30 s saying goodbye and
  then dialling the same one. After the fix, sampled every 5 s, one node of 29 was seen out of Helix
  once.
