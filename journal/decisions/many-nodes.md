# What a key costs on many nodes

Crowds have since been [gathered again, on at least nine nodes](crowd-nodes.md). This entry is as it was written.

A crowd stays spread over all nodes: gathering it on a few triples took the desk from about 15.5 cores to 14, but made fifty backlogs
[five times slower](merging.md#gathering-crowds-is-the-cause), so we removed it. **The target of 6 cores is missed**, and batching that reached 9 with gathering is not turned on.

The design that lost is in bfedfb24 (gathering), 910159f4 (guests that leave, and the test) and 1a4cb995 (the recorded messages). The three commits that begin with "Revert" remove it.
The rest of this entry was written while it was in, so rows 2 to 8 below all have it, and only row 1 is today's product.

## The problem

A key cost 3,100 µs on the desk's 30 nodes, and about 200 on three full ones. On 30 separate machines each node sent 5,300 packets a second
for 150 keys of its own. This is a profile of three of 12 nodes at 0.4 of the desk, before these changes, on busy cores:

| Part | Share, % |
| --- | --: |
| The compilers, with no ahead-of-time cache | 14 |
| Other nodes' requests and replies | 14 |
| Of those, decoding and applying streams of saved edits | 2.8 |
| The disk's thread | 13 |
| Writes to laptops | 10 |
| Writes to nodes | 5 |
| Voting, and gathering the next commit | 4 |
| Laptops' messages | 3 |
| Ticks, with all pings and sweeps | 2 |
| Encoding batches for readers | 1.7 |
| ZooKeeper and Helix | 1 |

The rest is mostly the loops, reads and TLS. Nothing stands out. The cost is the number of wake-ups: 30 core threads were scheduled
32,000 to 47,000 times a second for 4,300 keys, at 170 to 320 µs each. An fsync took the disk's thread about 250 µs more.

## The roofline

A triple gets 360 ordinary keys a second, so unless it waits, few keys share anything. Each then needs three fsyncs and about eight wake-ups,
which is 2 ms, and 7 cores for the desk's 3,600. The hot story's 1,350 readers take about 1.5 more. **So 6 cores cannot be reached without making keys
wait for each other**, or using fewer nodes: three nodes carry this desk on under 3 cores.

## Each change

These are single runs of `bench desk --laptops light` on a machine of 32 cores that ran nothing else, after 35 s of warm-up. The first row is 25b9428a. The others
share one run, in which the setting changed every 6 s, down the table and then up. Times are the hot story's, as medians of each second's figure.
The host withheld about one core, and the generator's worst lateness in a second was 4 to 20 ms. **The noise is about one core**, as row 5 shows.
Row 2 also had the coldest code, which flatters row 3 at its expense.

| | Setting | Cores | Saved p50, ms | Saved p99, ms | Seen p99, ms | Kept |
| --: | --- | --: | --: | --: | --: | --- |
| 1 | Before, in two samples | 15.9, 15.2 | 13, 7 | 40, 26 | 72, 56 | |
| 2 | Crowds gathered, and guests that leave at once | 14.1 | 5 | 23 | 48 | Yes |
| 3 | Row 2, and 12 ms for a third vote | 12.5 | 4 | 19 | 39 | No |
| 4 | Row 3, and a crowd's batch every 29 ms, not 15 | 11.9 | 4 | 12 | 44 | No |
| 5 | Row 4, and probes 40 ms further apart | 13.0 | 8 | 19 | 56 | No |
| 6 | Row 5, and turns 3 ms apart | 10.1 | 12 | 24 | 55 | No |
| 7 | Row 5, turns 2 ms apart, and one fsync in each 8 ms of the time of day | 9.0 | 12 | 20 | 52 | No |
| 8 | Row 5, and all nodes asleep for the same 6 ms in each 10 | 9.5 | 19 | 33 | 64 | No |

**Gathering.** Homes add up how many laptops each node has, and the leading home tells the sum with its `Flush`. From that every node works out the same
`CrowdNodes`, and any other sends its laptops there. The desk's hot story is followed by 6 nodes in place of 30. It takes whole triples, since a crowd's standbys are on its
nodes' fellow homes, which must follow the story anyway. It costs each laptop of a crowd one move, and makes nodes less equal:
among 9 nodes the three with the crowd took 0.69 cores each, and the others 0.42. A node's failure now hits 225 of the hot story's laptops, not 45. We did not time `failover` with it.

We did not build first-fit, in which a laptop goes to the first node with room. Thirty nodes would all see the same room at once.

**Guests that leave.** A guest followed a story for 20 s after it had steered its last laptop to a home, and so kept all three homes from being passive.
A typist changes story each minute. This was not timed apart from gathering.

**The third vote.** A node with 50 saves a second or more waited at least 12 ms before it asked for pledges. Rounds of pledges fell from 17 a second on each node to under one,
and the desk from 14.1 cores to 12.5, in one noisy run. Its price is that while one home is slow but not suspected, each save waits 12 ms, where it waited 2 to 9.

**That design lost.** It passed 300 seeds of the simulator, but in `StandInTest.aRackThatLosesPacketsIsStoodInForWithoutABreak` a reader then waited 439 ms, where under 200 are allowed.
Ten milliseconds cannot explain that by themselves, so other packets were probably lost, and showed a gap in standing in. We did not find the cause, and one noisy run does not pay for a slower failure.
Commit 85801579 holds the patch, as `journal/unfinished/third-vote-floor.patch`.

## Why rows 4 to 8 are off

[many-nodes.patch.txt](many-nodes.patch.txt) has their switches, and the script that made the table. They apply to 1a4cb995.

Row 7 meets the desk's latency targets and saves 3 to 4 cores. Tying fsyncs to the time of day makes all three homes vote together. But it triples the median save on nodes that are
two thirds idle, and `hot`, `capacity` at 20 ms and `failover` were not timed with it. It needs a rule for when to wait. Row 4 would put the desk on three nodes past its seen p99 of 35 ms.
Row 5 would slow a failover.

## Wrong guesses

- **That guests should pass on encoded bytes.** Decoding, applying and encoding were 4.5% together, before four fifths of the guests went. We did not build it.
- **That links between all pairs, or ZooKeeper, mattered.** They were at most 3% on 12 nodes. We did not look at 90.
- **That 30 lightly loaded JVMs never warm up.** After 30 s, code from the first compiler was 11% of the core thread, and after 150 s it was 7%. That thread took 2.44 and 2.40 cores on 9 nodes.
  Only the compiler's own time fell, from 8% to 2%. With no second compiler, nodes took 4.3 cores against 4.6 at 30 s, and 4.2 once warm.

## The generator

It was not made cheaper, apart from typing the big story on all its cores. At 0.3 of the desk it took 1.4 cores for 1,260 laptops:

| Part | Share, % |
| --- | --: |
| Polling: sleeping and `epoll_wait` | 19 |
| Netty's pipeline, its buffers and TLS | 19 |
| `recv` | 16 |
| The client's handling of messages | 12 |
| Of that, checking every key on every reader | 2 |
| The collector | 8 |

Polling should shrink at full size. So a reader that goes straight from the socket to the TLS engine might save a sixth. The rest follows the packets, which only longer batches reduce.
