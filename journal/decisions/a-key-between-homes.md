# What a key costs between the homes

Homes keep their messages for each story, and a key was made cheaper by letting passive homes stay passive and by touching less memory.
One frame a turn, answered by one bit for each record, was built and removed, because it gained nothing.

## The problem

A key cost about 420 µs on a full node, and 95 on [the relay](yardsticks.md). Forwards, votes and their garbage were about 40% of that.
We expected the cure to be a new protocol: one stream for each pair of homes.

## How we measured

Three nodes on three cores served 1,500 light laptops of `bench capacity`, which is 4,500 keys a second. Profiles are async-profiler's, of one node
for 11 s, after 35 s of typing. **The machine's load was 25 to 200 on 32 cores, and one build took from 335 to 534 µs a key.** The generator was
up to 170 ms late, so we report no latency. Every figure is a single run. Two kinds of figure survive that noise:

- A row's share of one profile.
- *Side by side*: one of the three nodes has the change, and all three float over the same three cores. With no change their CPU is within 1 to 9%.

## The roofline, and a budget for each row

A home must decode, check and log a key, which the relay does in a few microseconds. Our profile had no hot spot. Its leaves were getters
such as `Homes.fingerprint` and `Author.equals`, at half a percent each. So we infer that the cost is reads of cold memory: a story gets a key
every 150 ms or so, and has left the caches by then. This machine has no hardware counters to confirm that. G1 then rescans each old object in
which a reference was stored, and that thread cost twice what the collections did (29 and 15 µs).

The budgets are what a key of 160 µs allows. *Before* is a run of 510 µs a key. The other columns have changes 1 and 2 below, and then 1 to 5.

| Row | Before, µs | Budget, µs | Before, % | After 1 and 2, % | After 1 to 5, % |
| --- | --: | --: | --: | --: | --: |
| Peers' replies: votes, streams, saving | 59 | 12 | 11.5 | 7.9 | 7.2 |
| Peers' requests: admission on the other homes | 57 | 14 | 11.2 | 7.2 | 6.8 |
| The collector | 43 | 8 | 8.5 | 6.0 | 4.4 |
| Voting, after an fsync | 29 | 6 | 5.7 | 4.4 | 3.9 |
| Stories' ticks and timers | 14 | 1 | 2.8 | 1.8 | 0.4 |
| Admitting and forwarding a laptop's key | 14 | 6 | 2.7 | 3.8 | 2.8 |
| **These together** | **216** | **47** | **42.4** | **31.1** | **25.5** |
| The disk, with gathering | 115 | 23 | 22.6 | 27.2 | 27.5 |
| Laptops, sockets and the loop | 179 | 90 | 35.0 | 41.7 | 47.0 |

Against the last two rows, which did not change, these rows fell from 0.74 to 0.34, so to about 100 µs. **They miss their budget by a factor of two.**
That flatters the change a little: the first run was so overloaded that laptops merged 31% of their keys, which made all rows cheaper, and its fsyncs were half as many.

## Each change alone

| Change | Gain | Measured by |
| --- | --- | --- |
| 1. A request for pledges wakes no home | 1.3 wakes in 100 keys became 0.1 | The meter, in a calmer run, so this overstates it |
| 2. Anti-entropy skips what is in flight | 1.4 to 2.5 repairs in 100 keys became 0.1 or fewer | The meter, at about the same rate of pledge rounds |
| 3. Votes are kept with the author, sets need no hashing, and a vote that decides nothing settles nothing | 16% of a node's CPU | Side by side: 116 µs against 141 and 135 |
| 4. One queue of waits for third votes, and ticks only for what is overdue | 1.4% | Its row |
| 5. No tables for a batch of one key | Within the noise; about 5% of the garbage | Side by side: 127 against 139 and 125 |
| 6. One buffer for encoding, and no hashing in the log | About 5%, which is near the noise | Side by side: 127 against 131, on a node that is usually 3% above that one |

The meter of wakes had counted only one of the ways to wake. It said 0.1 in 100 keys where there were 1.3.

For change 2 we first meant to keep each story's recent digests, and skip one that the replica had passed through with nothing set aside.
Counting only states since the round began is simpler, and needs no such condition. The old rule also read this disk at some moment of the round.
Our first test of it passed without the change: with equal delays and instant disks, two homes always agree. A planted bug showed that.

Receipts cost 0.7% of the CPU and 3% of the garbage, which change 5 about halved. Witnesses cost three nodes nothing, since they have none.

## The stream, which lost

Commit 07ae7aa6 has it, and the next removes it. A turn's forwards and requests for pledges went to each peer as one numbered frame, and
the answer was a bit for each record.

The first plan listed the conditions under which a bit may be set: applied whole, in sync, not provisional, not pledged, and so on. One forgotten
condition would have been a false vote. So we made it a codec. `Voter` cast each vote as ever, and a vote became a bit only if a record had asked for
exactly that vote. The sender turned the bit back into the same message, in the same order, and no rule changed. It passed 100 seeds of the simulator.
**A planted false vote was not caught in 16 seeds**, and we did not run more once the design had lost. One false vote still leaves two true copies,
so a second attempt needs an oracle that checks each vote against its disk.

| | Peers' replies, % | Peers' requests, % | Voting, % | Together, % | Their garbage, % |
| --- | --: | --: | --: | --: | --: |
| Messages | 7.2 | 6.8 | 3.9 | 17.9 | 29.2 |
| Frames and bits | 5.7 | 8.9 | 3.7 | 18.3 | 27.2 |

Our wrong guess was that messages were the cost. A connection already sends one packet a turn, and encoding and decoding all forwards and votes
is about 2% of a key. Remembering what each record asked for costs as much. A perfect stream could win those 2%.

## With a rack down

One of the three nodes was killed before the warm-up. Nine keys in ten then had a round of pledges.

| | µs a key on each node | In all |
| --- | --- | --: |
| Three homes | 101, 97, 98 | 289 |
| Two homes | 137, 111 | 247 |

So two homes should hold about three quarters of what three do. We did not search for that limit. The pledges cost less than the third home did.

## The JVM, side by side

| Option | That node's CPU |
| --- | --- |
| Transparent huge pages, on each node in turn | No change, within 1% |
| The JVM's own limits on inlining, likewise | No change, within 1% |
| The serial collector, with 8 MB young | 6% more |
| G1 with no concurrent refinement, twice | 0 to 2% less, which is within the noise |
| G1 with regions of 8 MB, twice | 6% less, and then 2% more |

## What is left

**A key of 160 µs within a seen p99 of 100 ms is missed, and so is one of 6 KB.** With the disk's journal and the new turns as well, five runs took 340 to 495 µs a key, and the old code
had taken 390 to 531. The noise hides the difference, and so does the node itself: one that has CPU to spare makes smaller batches, and so more packets and
fsyncs for each key. Old and new clusters of 750 laptops each, at the same time on the same three cores, took 531 and 495 µs, and 30 and 21 KB. At 1,500
laptops a key's garbage fell from 24 KB to 15 to 18. A *full* node needs more than one core of generator. These are three runs of fff25e02, before change 6,
on the quiet machine, with the three sizes side by side on one disk:

| Laptops | µs a key | KB a key | Seen p99, ms |
| --: | --: | --: | --- |
| 1,500 | 505 | 20 | 26 to 177 |
| 3,750 | 226 | 15 | 177 to 248 |
| 6,000 | 154 | 12 | 715 to 1,086 |

At 6,000 the nodes are overloaded, so keys probably merge, which makes each look cheaper.

| The last profile | CPU, % | Garbage, % |
| --- | --: | --: |
| The disk, with gathering | 25 | 20 |
| Writes to sockets | 20 | 1 |
| Peers' requests and replies | 17 | 30 |
| The loop, ticks and the rest | 16 | 12 |
| Laptops' offers, admitted and forwarded | 10 | 19 |
| The collector | 4 | |
| Voting | 4 | 5 |
| Fan-out, with receipts | 4 | 12 |

In the last runs passive homes woke again, 1 to 2.6 times in 100 keys. Stack traces showed why: laptops moved to them, hundreds within seconds,
with no fault but starved cores. We did not find what began those moves. One run at 494d8f57, with the new standbys, had 0.6.

A key is still encoded five times: once for both peers, once for each of three logs, and once for the readers. The logs add it to a record that already
names its author, so the forwarded bytes would not do.

Three things are worth trying next:

- `ThirdVoteTimeout` tunes itself until one wait in ten ends in pledges. With witnesses a round can cost nine more fsyncs, where the key had three.
  On 30 quiet nodes that may be 30% more fsyncs. One in thirty is worth timing, with `desk` and with `failover`'s slow disk.
- A passive home builds the same objects as the first home: an `Edit`, its `MeasuredParts` and its `Unsaved`. A key that continues its author's run
  needs none of them. A lane for such keys might save 4%, at the price of a second way to admit an edit.
- Homes that all have readers stream each saved key to each other, though each has counted the votes. That is about 2%.
