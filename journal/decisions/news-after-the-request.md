# Every offer waits for news that is newer than it

A node takes a laptop's edit only after another rack has answered a ping that was sent after the edit came. That costs every save a round trip between nodes,
and closes the last way in which a revoked user's edit was saved: through a machine that had been suspended with all its clocks.

We built this once and removed it for its cost, as the later sections tell. Restricted stories then got a slower form of it. It is now the one rule for all stories,
because a wrong answer comes before speed.

[A later entry](a-key-as-one-batch.md) replaced the pings by one numbered question in each turn, and won back most of the cost below.
[Another](keys-ahead-of-the-news.md) sends a home's keys ahead with that question.

## What was built this time

`WaitingOffers` holds each offer with the next millisecond as its time. `NewsRequests` pings two nodes of other racks once that millisecond has come, for all offers at once,
and wakes the waiting sessions when an answer arrives. The form for restricted stories had polled every 2 ms or more.
The answer brings the peer's clock too, which the access lease needs (R20). A session lets one offer go in each turn of the loop.
Waiting offers count as `kept_bytes`, since a full hold-back would otherwise refuse the edit that empties it.

We did not bring back the tickets in the edge's queue. They saved up to a millisecond and kept `FairQueue`'s slices exact, but touched 22 files of a path that is about to be redesigned.

## What it costs

A save takes about 1.5 ms longer, and allocates 8 kB more. `./quillhouse bench hot --nodes 6 --runs 1 --where scattered` ran three times on each commit, in turn,
on one idle machine with 32 AMD EPYC cores. Each cell has the three runs in order.

| Figure | Without (56b5d324) | With (f431d249) |
| --- | --- | --- |
| Key to saved, median, ms | 2.2, 2.6, 2.6 | 4.0, 4.1, 3.9 |
| The same, p99 | 6.7, 8.6, 7.8 | 9.5, 10.1, 9.3 |
| The same, worst | 15.1, 15.8, 18.6 | 19.0, 21.6, 20.9 |
| Key to seen, p99, ms | 12.2, 14.2, 13.0 | 14.8, 15.0, 14.7 |
| All nodes' processor time for each key, ms | 2.6, 2.9, 3.0 | 3.0, 3.1, 3.0 |
| Allocated for each key, kB | 49, 49, 49 | 57, 58, 57 |

We did not measure it at capacity, or between sites, where it adds a whole round trip to the nearer rack.
About a millisecond of it is probably the wait for the next millisecond, which tickets would remove. The rest can be won back by sending the edit with the ping,
and logging it when the answer comes. Neither was tried.

## What failed this time

- **Tying the wait to the setting for the access lease.** Scripted scenes give a cut-off node an edit in order to stage a dispute. With the wait, the node took nothing. Three such tests failed,
  and others would have passed without staging anything. A real node can still be left alone with an edit, by a cut just after the answer. So scripted scenes go without the wait, as they did before.
  A quarter of the random runs now do so too, since the wait made that case rare.
- **Two expected failures of `LateWriteTest` passed,** only because their cut came too early. They now stage the cut as coming just after the answer, and fail as before.

## The first attempt

Its code is the commit "Take an edit only after news that is newer than it", which the next commit reverts. The rest of this entry is from that time.
Its cost on real processes was not measured. By count it adds two hops to a save, and four packets to a key on a node that is not batching.

## A second look: searches are cured, and edits cannot be for nothing

**A search now asks a peer for its clocks first** (`ClockCheck`, `PeerClocks`). We had hoped to ride on the requests that it sends anyway, but a node
answers for its own shards by itself, and on three nodes asks nobody. So it costs a search about 2 ms on each node that answers, and a key nothing.

**An edit needs a second home's vote anyway, but that comes too late.** Take two runs. In one an edit arrives 1 ms after the last news, and in the other
the machine slept in between. The node's state is the same in both until it hears from a peer, so whatever it does before one round trip, it does in both.
What it does is to fsync its own vote, beside the other homes' fsyncs, and a vote on disk spreads once the node is back.

| Way out | Why not |
| --- | --- |
| Fsync only after a peer's vote | Two fsyncs in a row, which is worse than the ping. |
| Ask for younger news, such as 20 ms, which a busy node always has | The edit that lay in the socket is read in the first millisecond. |
| Fsync at once, but as a vote that counts only once a peer has answered | After a crash the node cannot tell whether it was counted, unless that is fsynced too. Keeping it leaks, and dropping it leaves a saved edit with fewer copies than R5 says. |

The last could be made sound by a third kind of vote, with its own rules for restarts, copying and moves. That would put every saved edit at risk, to close
2 s on a machine whose clock already breaks promise 22's condition. The leak stays listed.

## The problem

A node accepts an answered ping up to 2 s old as proof that it had missed no revocation. If a hypervisor stopped both of the machine's
clocks, then for 2 s after waking it took a revoked user's edit, and called an old search whole
(`UnawareNodeTest.norDoesOneWhoseTimeOfDayStoodStillToo`).

## The options

| Option | Verdict |
| --- | --- |
| Call it a limit | Wrong. Only a node that asks nobody cannot tell. Asking costs time, and breaks no promise. |
| Leave it, since promise 22 needs clocks within 250 ms | **Chosen.** The leak stays, and the promise says so. |
| Have the other homes refuse the edit | The woken home has voted for it on disk by then. Nodes that judge each other's edits can end with different copies (R9). |
| Drop such edits once `RevertDetector` notices | It would have to take back votes, and misses sleeps under a second. |
| Wait for the answer to a new ping | Built, and it passed the test. The pings, and what their answers prove, were there already. Tickets replace their times. |

All of a turn's offers share one ping to each other rack, so one stopped node delays nothing, and no timer is needed. Fellow homes are
preferred, since on a busy node those pings ride in packets that are sent anyway.

A search does not need a new round of anti-entropy, as we first thought. It needs to know that its own clock has missed no time. So its ping also asks
for the peer's clocks, and `Freshness` voids older proofs if that clock has gained.

## What failed

- **Clocks with every heartbeat** took an idle node past its budget of messages (`LargeClusterTest`).
- **Waiting inside the session alone.** The answer released all offers at once, past `FairQueue`, its 1 ms slices, TCP's backpressure and the
  load shedder's measure of delay. Twenty simulated backlogs took 4.52 s where 4.5 is the limit, which is how we noticed. Now an offer gets
  its ticket on arrival and stays in the edge's queue. The session's own queue is for a node that is cut off, and lets one offer go in each turn.

That test of twenty backlogs still failed, with three of its nine seeds over 4.5 s where it allows one. It passes by luck of its seeds: over 54 seeds,
16 were over 4.5 s with no wait for news, and 14 with it.

Waiting offers moved from `held_bytes` to `kept_bytes`. Now that every offer waits, a full hold-back would have refused the very edit that could empty it.

