# A keystroke and a kill on the way to 0.4.0

Garbage for each key fell by 30% against 0.3.0, and its CPU by about 6%. **Five desks and a kill are no better than they were.**

Every run had a quiet machine of 32 cores, with TLS, fsync and checked texts. Old and new alternated three times, and each cell lists all three runs in order.
The runs are shorter than the 120 s that decide a tail. Only their printed figures were kept, and not their JSON.

## What the rules against wrong answers cost

2f1185f7 has those rules, the wait for news among them, and no speed work.

| | 0.3.0 | 2f1185f7 |
| --- | --- | --- |
| `capacity --only 2500`, 20 s: seen p99, ms | 64, 50, 41 | 29, 79, 103 |
| CPU for each key, µs | 327, 325, 322 | 313, 312, 324 |
| Allocated for each key, kB | 15.2, 15.1, 15.6 | 18.3, 16.9, 15.9 |
| `failover --fault kill`, 40 s, worst save above calm, ms: a node | 471, 145, 543 | 559, 95, 330 |
| A rack | 215, 319, 316 | 368, 335, 938 |
| The rack returns | 171, 153, 295 | 253, 123, 425 |
| `reconnect --nodes 9 --typists 12`: fifty saved, s | 2.9, 2.9, 2.7 | 2.4, 3.0, 3.3 |
| All caught up, s | 9.9, 9.8, 9.4 | 8.5, 10.0, 9.6 |

In the last new run the machine's host withheld 144 s of CPU, against 4 to 47 s in the others.

## After the beat, the one batch and the sockets' threads

0d792e28 has [the beat](../decisions/the-beat.md), [the larger heap](../decisions/heap-and-collector.md), [a key as one batch](../decisions/a-key-as-one-batch.md),
[the sockets' threads](../decisions/laptops-sockets.md) and [the laptops' state machine](../decisions/failover-states.md).
It still took at most 128 messages in a turn, which was then found to make an overload collapse, and was removed.

| | 0.3.0 | 0d792e28 |
| --- | --- | --- |
| `capacity --only 5000`, 20 s: saved p50, ms | 29, 23, 17 | 29, 28, 21 |
| Seen p99, ms | 147, 111, 93 | 91, 93, 96 |
| CPU for each key, µs | 174, 170, 162 | 161, 153, 159 |
| Allocated for each key, kB | 12.7, 13.0, 13.2 | 9.2, 9.1, 9.1 |
| `failover --fault kill`, 40 s: worst save in calm, ms | 62, 26, 29 | 67, 62, 60 |
| Above calm: a node is killed | 72, 88, 54 | **105, 385, 620** |
| It returns | 81, 125, 152 | 268, 76, 114 |
| A rack is killed | 474, 355, 480 | 384, 554, 557 |
| It returns | 227, 107, 210 | 306, 28, 173 |
| The nodes' cores | 6.0, 4.7, 5.9 | 4.7, 4.5, 4.5 |

The first run of `failover` on 0.3.0 is void, since its generator was 7 ms late at p99.

- A node's kill was worse in every pair. But 0.3.0 itself gave 145 to 543 ms in the first table, with another seed, so three runs cannot tell. The simulator gives 16 ms, so the cause is outside the protocol.
- 0.3.0 nearly holds 5,000 laptops on this machine, where an older figure from another had 3,250. A gain must be taken from the same run, and never from that figure.
- CPU for each key falls as the load rises, because the nodes' cores are nearly full at any load and batches grow. So it compares only at equal loads.

## Five desks

[The choice of collector](../decisions/heap-and-collector.md) has these runs, which had search awake. With G1 the hot stories' saved p99 was 227, 195 and 108 ms, and their seen p99 417, 291 and 218.
All were void, with the generator 6.5 to 18.6 ms late. A key cost 664 to 731 µs and 38 to 47 kB there, which is four times what it costs in `capacity`.
Search takes part of that, and crowds another. Nobody has yet profiled the rest, and 0.3.0 has not been run with search awake.

## Catching up

`bench catch-up --cores-per-node 1 --scale 0.5 --warm-up 5 --stories 6000` ran on eb7b2867, which [catches up by bytes](../decisions/catching-up-by-bytes.md), with a new seed each time. Release 0.3.0 was not run beside it.

| | Caught up, s | Stories loaded |
| --- | --- | --- |
| A restart | 2.9, 2.6, 2.1 | 24, 27, 31 |
| A blackout | 3.2, 3.5, 2.7 | 90, 54, 96 |

**The target of 1.5 s is missed**, though almost nothing is loaded. These times include the benchmark's own reads of the stories over HTTP, whose share was not measured. An empty disk was not timed.

## Five desks, after the quicker lists

c6f06538 and 36e7307f alternated three times on the quiet machine, under the newer build's load, with nine nodes of two cores, big stories of 200,000 characters, 70 s and a new seed each time.
**All six runs are void**, with the generator 5.2 to 13.9 ms late. The host withheld 164, 43, 37, 33, 5 and 1 s of CPU in the order of the runs, which favours the newer build in each pair.

| | c6f06538 | 36e7307f |
| --- | --- | --- |
| Hot stories, saved p50, ms | 39, 28, 21 | 14, 14, 10 |
| Hot stories, saved p99, ms | 159, 128, 97 | 169, 167, 67 |
| Hot stories, seen p99, ms | 249, 203, 177 | 336, 258, 135 |
| Other stories, saved p99, ms | 156, 123, 93 | 99, 150, 63 |
| CPU for each key, µs | 710, 700, 678 | 572, 592, 500 |
| Allocated for each key, kB | 39, 44, 45 | 20, 20, 20 |
| A story list, p50, ms | 2,028, 2,020, 1,423 | 272, 280, 207 |
| Lists that were partial | 116, 90, 57 | 14, 14, 5 |

The median and the garbage halved, and CPU fell by a fifth. **No gain in the p99 is shown**: it was worse in two pairs of three.

## Against 0.3.0 again, at da3752bc

The two alternated three times on the quiet machine, under the newer build's load, with a new seed each time. All runs are valid, but they last only 20 and 40 s.

| | 0.3.0 | da3752bc |
| --- | --- | --- |
| `capacity --only 5000`: seen p99, ms | 530, 139, 114 | 127, 209, 98 |
| CPU for each key, µs | 172, 169, 173 | 163, 166, 166 |
| Allocated for each key, kB | 12.5, 12.2, 12.8 | 7.1, 6.9, 7.1 |
| `failover --fault kill`, the worst save above calm, ms: a node is killed | 327, 59, 134 | 88, 78, 181 |
| It returns | 113, 266, 142 | 10, 159, 42 |
| A rack is killed | 184, 376, 480 | 342, 496, 589 |
| It returns | 124, 188, 115 | 92, 87, 214 |

Garbage fell by 44%, and CPU by only 4%. A node's kill is within 0.3.0's range. **A rack's kill was worse in every pair**, by 110 to 160 ms. A later trace found [a fault in the laptops](../decisions/a-kill-traced.md), which both sides of each pair had.

In a later turn, `bench catch-up --cores-per-node 1 --scale 0.5 --warm-up 5 --stories 6000 --faults blackout` took 2.8, 3.2 and 3.5 s on c6f06538, and 2.2, 2.9 and 2.7 s on da3752bc, by the same measure. **The target of 1.5 s is missed**, and the host withheld less time from the newer build in each pair.
`bench reconnect` was in that turn too, but we allowed it only 62 s, and it gave no figures on either build.
