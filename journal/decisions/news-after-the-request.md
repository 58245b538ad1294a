# News that is newer than the request: built, and removed

A node still takes an edit on news that is up to 2 s old, so one whose clocks both stood still can take a revoked user's edit for 2 s.
The cure works, but costs every key a round trip between nodes, for a case that already breaks promise 22's condition on clocks.

Its code is the commit "Take an edit only after news that is newer than it", which the next commit reverts. The rest describes that commit.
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

