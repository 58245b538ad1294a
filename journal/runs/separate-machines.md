# Questions for separate machines

One machine of 32 cores cannot carry the full-size fault run, and cannot lose a disk's unsynced writes on 30 nodes while its own laptops go on.
So these questions went to virtual machines, where nothing saved was lost, and the five seconds and ten desks were missed.

## Why one machine is not enough

We tried the full size again at e0c1a882, with light watchers and seed 3301. Memory now fits: the laptops took 13 GB after two minutes, and the nodes 9.
The processors do not. The load average was 309, with compilers beside it, and one look at every copy took 78 s before any fault. We stopped it in its first round.
On a machine that did nothing else, [the last full-size run](fault-runs.md#the-third-full-size-run) had a load of 280, and a median save of 2 s.

## The questions

1. With processors to spare, do 30 nodes and 4,200 laptops keep every promise under faults, the five seconds included?
2. Does the commit journal survive a real loss of unsynced writes on all three homes?
3. Do 30 nodes carry ten desks, and while a rack loses power?
4. Do 90 nodes hold 2.5 times what 30 do?
5. Do 600 laptops open the big story in 3 s, when they do not share one machine?

The smallest cluster for the first three is 30 nodes of two cores, and four machines of eight cores for the laptops.

## Faults at full size, at e0c1a882

Four `faults load`s of 1,050 laptops typed for nine minutes, with TLS and seeds 3330 to 3333. Each had a hot story of 100,000 characters, and one of those had 150 typists.
It was one run. The machines' network is a tunnel, which took as much CPU as the node itself, about 70 µs a packet. So the nodes' machines were 82% busy,
and a calm save took 100 ms at the median. **We did not have processors to spare after all.**

| Fault, of 5 to 15 s | Last copy matched in the four loads, s | Stories late |
| --- | --- | --: |
| A rack loses power | 1.6 to 4.4 | 0 |
| A rack is paused | 0.3 to 0.5 | 0 |
| A rack is cut off | 0.0 to 0.4 | 0 |
| All 30 lose power, and one disk is empty | **16.4 to 18.7** | 904 of 2,898 |
| One node loses power, and its disk is empty | 3.8 to 4.5 | **14** |
| All laptops are cut off | 1.0 to 1.3 | 0 |
| Each rack is cut off from the others | 1.0 to 2.8 | 0 |

Then all 30 lost power while people typed, and started only after the laptops had been killed. A file that was written 5 s earlier without fsync came back empty.
**NOTHING_LOST held in all 2,099,498 cases**, so the journal survived. No operator was needed after either power cut.

- **FIVE_SECONDS was broken** in the two rounds with an empty disk. After the power cut, nodes took 4.5 to over 10 s from listening to catching up.
- **TRUE_SIGN_OFFS was reported as broken, 25 times, by a fault of the checker's.** Each was a 410 for words that *another* load had killed, and a load knows when only its own kills were sent.
  No load complained of its own stories. The checker now asks only that such a kill exists. We did not judge these records again.

## Towards ten desks, at e0c1a882

These are single runs of `bench election --case desks`, 15 s each, on the same machines. Three desks already miss, so we did not try ten, or a rack's loss.

| Desks | Hot saved p50; p99, ms | Hot seen p99, ms | Floor p99, ms | Nodes' cores | µs a key | Moves |
| --: | --- | --: | --: | --: | --: | --: |
| 1 | 22; 75 | 109 | 24 | 14.8 | 3,550 | 434 |
| 3 | 62; 240 | 371 | 41 | 18.9 | 1,456 | 1,290 |

Under the fault load, one node sent 5,300 packets a second and received 3,400, for about 150 keys of its own. Its busiest thread was only 43% busy.
So on such a network the packets for each key set the limit.

## Thirty nodes against ninety, at 38992134

Ninety nodes held **1.9 times** what thirty did, so the target of 2.5 is missed. On older code it was 0.7, with one-core nodes.
Each size had one search of `bench capacity --within 100 --halvings 2 --seconds 10 --warm-up 10 --seed 4401`, on nodes of two cores and ten load machines of eight.
The generator was at most 2.4 ms late. The first try at each size only warms the nodes, and is left out.

| Nodes | Laptops | Seen p99, ms | Nodes' cores |
| --: | --: | --: | --: |
| 30 | 4,000 | 68 | 15.5 |
| 30 | **6,000** | 82 | 16.9 |
| 30 | 7,000 | 111; 141 | 17.6 |
| 30 | 8,000 | 145; 141 | 18.5 |
| 90 | 7,500 | 69 | 41.5 |
| 90 | **11,250** | 91 | 45.0 |
| 90 | 13,000 | 107; 113 | 47.0 |
| 90 | 15,000 | 720; 120 | 61.7; 48.3 |

The nodes were never full: each used about 0.55 of a core at its limit. Twice the laptops cost only a sixth more CPU, because a node takes about as many turns, and sends
about as many packets, whatever is in them. So the search ends on the tail of a half-idle cluster, where the slowest machine counts, and their processors differ by up to twice.
The 720 ms was probably still the compiler's: a node of ninety sees few keys, and warms slowly. We did not profile either size.

## Ten desks, at 38992134

Thirty nodes of four cores took all 42,000 laptops and their 42,800 keys a second. They refused none, and every copy was right afterwards, also after a rack had lost power for 15 s.
**But they do not carry ten desks in any useful sense:** a key in a hot story took seconds to reach its last watcher. These are single runs of `bench election --case desks`, with seeds 4402 and 4403.
The generator was 5.1 and 5.5 ms late, so by our rule both are void. They miss by far more than that.

| | No fault | A rack loses power, and returns | Target |
| --- | --: | --: | --: |
| Hot stories: saved p50, ms | 66 | 150 | |
| Hot stories: saved p99, ms | 937 | 1,018 | 25 |
| Hot stories: saved worst, ms | 3,844 | 2,806 | 250 |
| Hot stories: seen p99, ms | 4,192 | 2,857 | 100 |
| Other stories: saved p99, ms | 253 | 1,017 | 25 |
| The floor's p99, ms | 29 | 28 | |
| Nodes' cores | 36 | 38 | |
| The busiest node's cores | 1.5 | 1.5 | |
| The largest node, MB | 601 | 675 | 512 |

The second run's hot stories were no worse, in spite of the fault. It ran on nodes that the first had warmed. The rack's nodes listened 2 s after they were started, and one that we looked at had caught up 4.5 s later.
A node decides everything on one thread, and the busiest probably had that thread full, so more cores would not help it.

## Faults at full size, at f7fde6cb

Eight `faults load`s typed for 22 minutes in one piece, with 4,200 laptops, TLS and seeds 4410 to 4417. The 30 nodes had four cores each, and their machines were 68% busy.
The first load had 700 laptops, and 150 typists in a hot story that grew from 100,000 characters. Its machine was 82% busy, and the others' less.
Each load first played the six faults of laptops. **Nothing was lost in 5,599,012 cases, but FIVE_SECONDS was broken in three rounds of sixteen.**

| Fault, of 8 to 15 s | Last copy matched in the first load, s | In the other seven, s | Stories late |
| --- | --: | --: | --: |
| Those of laptops | 0.0 | 0.0 | 0 |
| A node is killed | 1.3 | 1.8 | 0 |
| A rack loses power | 2.5 | 2.8 | 0 |
| A rack is paused | 0.7 | 0.7 | 0 |
| A rack is cut off | 0.3 | 0.5 | 0 |
| All 30 lose power, and one disk is empty | **8.7** | **5.6** | 13 |
| One node loses power, and its disk is empty | **6.8** | 3.1 | 1 |
| All laptops are cut off | 2.5 | 1.9 | 0 |
| Each rack is cut off from the others | 2.2 | 2.2 | 0 |
| One rack is not heard | 0.2 | 0.7 | 0 |
| A rack loses a tenth of its packets | 0.0 | 0.1 | 0 |
| A rack's disks do 20 operations a second | 0.1 | 0.0 | 0 |
| Two racks cannot reach each other | 0.1 | 0.2 | 0 |
| A rack is cut off for 65 s | 0.9 | 1.2 | 0 |
| All 30 lose power | **11.0** | **7.3** | 17 |
| A pause, a power cut and a partition overlap, one in each rack | 0.9 | 0.3 | 0 |

So 13 stories were late after the blackout with an empty disk, where 904 had been at e0c1a882. The nodes also had twice the cores, so we cannot say how much of that is the code's.
After each blackout the six nodes that we looked at listened within 2.5 s, and then took 4.3 to 6.0 s to catch up. That is the time to cut.

At the end all 30 lost power while people typed, and started only after the laptops had gone. A file that was written 5 s earlier without fsync came back empty. No round needed an operator.
This is not all of `quillhouse faults`. The rounds that need its own rig were left out, such as `dead-node`, `two-disks-lost`, `attack`, `flood` and `saturation`.

**Saves got slower as the run went on.** The median rose from 25 ms to 150 in the first load, and from 15 to 32 in the one other that we looked at. The first load's own machine may explain its part. We did not find the cause.

**TRUE_SIGN_OFFS was again reported as broken by the checker's fault,** for 410s on words that another load had killed. The mend after the last run had never been tried, and could not work: it looked
for a kill among sign-offs that it does not keep. We first guessed at a gap in an item's line, changed that, and judged again, in vain. Then we read the record.
A separate script found 1,027 answers of 410. For each, the same record's feed had the item's kill, signed no later than the answer, within the clocks' 250 ms. Exactly the 898 for other loads' stories were the findings.
The checker now leaves those to their own load, and a test shows it. The records were not judged a third time.

## Six hundred opens, at f7fde6cb

From eight load machines of eight cores, the last of 600 laptops had the big story after 9.3 s, and the median after 4.6. The target of 3 s is missed. It was one run, with seed 4420, on the cluster of the fault run.
The next 600, in the same processes and beside 150 typists, took 5.5 s. So much of the first time is probably the load machines' own cold start.
