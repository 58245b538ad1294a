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
