# The tail of a key's wait on a full node

The collector now pauses a node about half as often and does no work between pauses, and the end of an fsync no longer waits for its turn.
In single runs that cut the tail by about a third, but **a key still costs 150 to 220 µs, so the targets for capacity are missed.**

## The problem

At 3,750 laptops the nodes had a sixth of their time to spare, and a seen p99 of about 200 ms. The relay holds 12,250 within 100 ms.
Two thirds of that is 24,600 keys a second on three cores, so a key may cost about 105 µs.

## How we measured

`bench capacity --only N --warm-up 30 --seconds 14` ran on a machine of 32 cores with nothing else on it, three or four clusters at once, on separate cores and one disk.
**Every figure is a single run, and the same settings gave 130 ms in one round and 200 in the next.** So compare only rows of one round, and only large differences.
The generator was 2 to 8 ms late, and over 5 voids a run. *Usual p99* is the median of the seconds' seen p99s, which one stall does not move.

**CPU for each key is a poor measure here.** `BatchDelay` spends whatever is saved on smaller batches, so the nodes take 2.3 to 2.8 cores at any load from 2,000 to 6,000 laptops.
Earlier comparisons of JVM options by their CPU may have shown nothing for that reason.

## Where the time goes

We noted the time at each step of each turn and each commit, at 3,000 laptops on a busy machine. These are one node's 12 s:

| Step | p50, ms | p90, ms | p99, ms |
| --- | --: | --: | --: |
| Reading sockets, with peers' forwards and votes | 2.5 | 9.4 | 24 |
| Tasks and timers | 2.0 | 7.7 | 18 |
| Laptops' offers | 0.6 | 1.7 | 5 |
| Writing to sockets | 0.7 | 7.0 | 14 |
| **A whole turn** | 8.3 | 26 | 57 |
| A commit, on the disk's thread | 2.0 | 5.7 | 12 |
| **From its end until the core noticed** | 3.6 | 13 | 28 |

A key passes through five or six turns on two nodes. A pause of 25 ms makes the next few turns as long as that, on its own node and then on the
others, which get its votes in one lump. So each stall costs about three times its length. There were three kinds:

1. A young collection each second, of 20 to 30 ms. It scans some 35,000 places in old objects, and copies 3 to 4 MB.
2. Each second's sweep of all stories, in slices that were only 1 ms apart.
3. Concurrent marking, which takes half of the one core for 0.7 s. All three runs in which that thread showed had a p99 of about a second.

**They are not the whole cause.** With a heap so large that nothing was collected, 6,000 laptops still had a p99 of 273 ms.

## Each change alone

All are at 4,000 laptops.

| Round | Change | Seen p50, ms | Usual p99, ms | Seen p99, ms | Collector, % of a core |
| --: | --- | --: | --: | --: | --: |
| 1 | None | 66 | 153 | 170 | 8 |
| 1 | `CoreLoop.executeFirst` | 60 | 144 | 388 | 8 |
| 1 | The sweep spread over 600 ms | 61 | 144 | 159 | 7 |
| 1 | [A longer first slice](the-tail-longer-slice.patch.txt) in `FairQueue`, not kept | 67 | 152 | 304 | 8 |
| 2 | None | 61 | 145 | 190 | 7 |
| 2 | No concurrent refinement, and cards of 128 bytes | 55 | 126 | 146 | 2 |
| 2 | A young generation of up to 112 MB, tenuring after one collection, and later marking | 41 | 101 | 162 | 2 |
| 2 | **All, and marking at a low priority** | 37 | 105 | 119 | 1 |

Only the young generation's gain is clearly beyond the noise. We kept the first two for what the timeline showed. The two long p99s of round 1 were
one stall each, whose cause we did not record. Marking's priority was not timed alone. At 6,000 laptops, in different rounds, the p99 fell from 1,186 ms to 201,
with huge pages and rarer pledges too.

Some changes make a key touch fewer old objects: values in `Journal` are rewritten in place, `RecentSaves` and `RecentRounds` hold numbers, `SharedReplies`
is one for the node, and `DecodedAuthors` has eight ways. **None was timed alone, and together they did not shorten a pause measurably.** Pointers from old to
young objects fell from 38,000 at 3,000 laptops to 24,000 at 4,000, partly through earlier tenuring. But a card is scanned even if its pointer has been cleared again.

## What it costs

A larger young generation touches all of the heap. At 112 MB of 256, a node took 484 MB at 4,000 laptops against 414, and 508 at 5,000. At 96 MB, writing
40,000 stories peaked at 518 MB against 486. So the least heap is now 232 MB, of which at most 96 are young.
Those final sizes were not timed on the quiet machine, and the 40,000 stories were not written again. As the old generation fills, the young one shrinks back to 48 MB, and its gain goes.

`saturation --holds 2000 --times 1,4` ran once each, with light laptops on three one-core nodes. Other programs shared the cores and the generator was
124 and 627 ms late, so **both runs are void**, and they differ by other work too. Every answer was right.

| At 8,000 laptops | Before (e0c1a882) | After (fef4f8b1) |
| --- | --: | --: |
| Keys saved, a second | 31,314 | 42,128 |
| Worst wait until saved or refused, s (target 2) | 12.8 | 4.7 |
| Holds and kills that failed | 6 | 0 |
| Longest pause, ms | 78 | 211 |
| Largest node, MB (limit 512) | 481 | **516** |

## The search

One search of each ran side by side, under the same rule, with seed 71, 5 s of warm-up and 10 s measured. **It is void**: the host withheld three to five of the
32 processors, and the relay held half of its usual figure. A time limit also cut most searches short, so these are only the largest sizes that passed.

| | Within 100 ms | Missed | Within 20 ms | Missed |
| --- | --: | --: | --: | --: |
| The release (71ee7eca) | 750 | 1,000 | None | 250 |
| With these changes | 1,250 | 1,750 | 250 | 500 |
| The relay | 6,000 | 8,250 | 1,750 | 3,750 |

The new nodes' tries at 3,750 had p99s of 1.7 to 6.3 s there. On another machine 3,500 had 0.2 to 1.3 s, with no full collection.
The release took 2.2 cores for 10,000 idle laptops. Our one run of that with these changes passed its time limit while it checked the answers.

A node that has just started gives 40% of its core to the optimising compiler for its first ten seconds of load, and had a p99 of 1.4 s at 2,500 laptops.
The next try had 64 ms. We changed nothing there.

## What failed, and wrong guesses

| Tried | Laptops | Usual p99, ms | G1 in that round, ms | Note |
| --- | --: | --: | --: | --- |
| Serial, 16 MB young | 4,000 | 154 | 164 | Its pauses still took 19 ms. |
| Serial, 4 MB young | 4,000 | 391 | 192 | They still took 11 ms, and 15% of the core. |
| Serial, 96 MB young | 5,000 | 222 | 130 | |
| ZGC | 4,000 | 339 | 192 | It took 726 MB. |
| Generational Shenandoah | 2,000 | 41 | 32 | It took 780 MB, and one cycle made a p99 of 403 ms. |
| Huge pages | 5,000 | 149 | 130 | They took 30 MB more. |
| The JVM's own limits on inlining | 5,000 | 1,224 | 130 | The compiler still took 46% of the core after 40 s. |
| Turns of at most 2 ms, and not 5 | 5,000 | 150 | 200 | It is within the noise, and worth repeating. |
| Turns of at most 8 ms | 5,000 | 204 | 200 | |
| Pledges for one wait in 100, and not 10 | 5,000 | 176 | 200 | |

- **We guessed that short pauses need a small young generation.** A pause's work is the stories that were typed in, and that is most of them within 100 ms.
- **We guessed that a key mostly waits for cold memory.** So for a random half of the forwards, a loop first read the story's 130 objects, found by reflection, so that
  the misses overlapped. A forward took 12.4 µs, of which the loop 3.8, against 13.8. That is 1% of a node, and a forward still takes 8.6 µs with warm data. The trial was not kept.

## What is left

The profile of a full node is flat. Its largest method is `HashMap.getNode`, at 3%.

| Part, before these changes | Share, % |
| --- | --: |
| Forwards and saved notices, on the other homes | 13.5 |
| Writes to laptops | 12 |
| The collector | 12 |
| Gathering commits, and what follows each, with the search index's notes | 11 |
| The disk's thread | 9 |
| Votes, and homes' streams to each other | 8.5 |
| The compilers, in the second minute | 6 |
| Reading sockets, and TLS | 6 |
| Laptops' offers, and forwarding | 5 |
| Ticks and sweeps | 4 |
| Encoding for readers | 3 |

No local change is worth more than 2%. Two of a key's three homes are passive, and take about a quarter of all the CPU to build, log and later save
objects that nobody reads. The next design should let them check a forward's checksum and log its bytes, and build the edits only when asked. We did not build it.
