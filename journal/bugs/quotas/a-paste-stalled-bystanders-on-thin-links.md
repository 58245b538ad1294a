# A paste on thin links stalled other stories' keys, and was sent again and again

**Found by** an independent tester, with six nodes on links of 2 Mbit/s. Bystanders' keys waited up to 24 s after one large paste.

**Cause.** The simulator showed three causes, once its links could be slowed. The paste there has a million Chinese characters, which are 3 MB.

1. Every home streams every saved edit, and queued up to 8 MB of that on each connection. Votes and heartbeats waited behind it, although most readers had the paste already.
2. The first node relayed the whole paste a second time. It took it for overdue 2 s after its last round had been queued, while that round was still on the link.
3. A guest gave up its download from a home that had sent no chunk for 400 ms and was late with its heartbeats. On such a link both are usual, so it changed homes at every chunk.

**Fix.**

1. Large batches wait outside the connection, in `StreamTurns`, and everything else passes them. A stream that is a second behind is dropped, and its reader fetches what it lacks from one home.
2. The 2 s begin once the homes have answered a ping that followed the last round.
3. A home counts as alive while any bytes come from it.

| Changes add up. Worst of the simulated seeds tried | A bystander's worst key, ms | Forwarded by a guest, MB | Chunks for three guests, MB |
| --- | --: | --: | --: |
| Before | 14,450 | 18 | 34 |
| Large batches wait | 14,450 | 18 | 34 |
| No second relay | 4,650 | 9 | 34 |
| Bytes show that a home is alive | 7,730 | 9 | 7 |
| Late streams are dropped, and the simulator counts deferred bytes | 3,340 | 9 | 7 |

On real processes, with the tester's script and 24 laptops, the worst key waited 3.1 s. Before, it waited 20.3 s. Each is one run, and the old build shared its three cores with tests for longer.

**Wrong guesses.** We took the streams for the whole cause, and pacing them alone gained nothing. The row of 7,730 ms was the simulator's fault:
unlike a real connection, it did not count deferred messages as queued, so streams to homes were never paced. We had added the dropping of late streams before we saw that, and did not time the two apart.

**A fourth cause** showed when we attacked that fix with four pastes in a row, of 1.5 MB each. A relay went out whole, pings waited behind it, the node hung up, and its next connection began with the same relay.
`PacedRelay` now sends a large one only while the connection has no queue, and leaves out what has been voted for meanwhile.

| Four pastes, simulated once | Before any fix | With the first three | With all four |
| --- | --: | --: | --: |
| Through a guest: saved, s | never | never | 40 |
| Its bystanders' worst key, s | over 370 | over 390 | 3.2 |
| Through a home: saved, s | 35 | 36 | 44 |
| Its bystanders' worst key, s | 7.5 | 10.6 | 4.2 |

The links need 24 s for them. Some are still sent twice, probably because dropping a late stream also ends the subscription that carries the next paste.

**What is left.** A key still waits behind one round of a forwarded paste, which is up to 384 KB, and behind what the kernel holds. That is the 3 s.

**Test.** `ThinLinksTest` has one test for each cause, and each failed before.
