# A node that starts is left alone, and long stories are not downloaded by every node

Peers open no story on a starting node until it has caught up, and after a blackout a long story's laptops are sent to its homes.
On 30 machines the last copy matched after 3.8 and 3.9 s, where it took 9.9 to 11.1 s, in short runs. **But [the whole fault run](../runs/separate-machines-in-0.5.0.md#the-fault-run) still misses the five seconds**, in its hot story.

## The problem

[The last attempt](short-turns-after-a-blackout.md) ended with long turns on the last node. We traced two more blackouts of 4914f7e3, on 30 machines with 4,200 laptops, TLS and twelve long stories. Three kinds of work were needless.

| In a node's first seconds | A usual node | The slowest |
| --- | --: | --: |
| Stories in memory before its first shard was in sync | 500 | 590 |
| Edits that it refused, as it was not in sync | 500 | 1,300 |
| Long stories that it downloaded as a guest | 11 | 10 |
| Seconds of the core for those downloads | 1.8 | 2.2 |
| Laptops' watches, beside its opens | 218, 113 | 120, 14 |

A story that is in memory cannot be fetched as bytes, and each was probed, refused and subscribed again until its homes were in sync. Laptops come back to any node, so every node fetched nearly every long story, for about three laptops.
And each laptop took its node's slowness for a fault, and dialled a standby, which loaded the story too.

## What was built

1. **The head start.** A node says so ahead of its greeting, and its peers put off their subscriptions ([R12](../../docs/maintain/design.md#r12-anti-entropy-runs-all-the-time)). The opener decides, since only it knows whether it can do without.
2. **Referrals.** A guest sends up to twelve laptops of a long story to its home in the same rack, which loads it at once. A node that lags behind three quarters of the others sends all its laptops on.
   The rack matters: after a blackout a laptop distrusts all but the one that has welcomed it. So laptops of 0.4.0 heed this too.
3. **Standbys come last.** For ten seconds a busy node asks for a gap of 2 ms, at which laptops dial no standby. Watches wait too, and so do the spreading of crowds and the audit.
4. **A laptop that cannot move says so**, with `More`. Its guest then downloads at once, and does not wait 1.5 s for it to leave.
5. **A warm-up** loads a made-up story on a spare processor while the node starts.

## What it gained

Each row is two blackouts, the second with an empty disk, on other machines than the last row's. Times are from when the last node listened.

| Build | The twelve loads' last copies, s | With an empty disk, s | Loads that were late |
| --- | --- | --- | --: |
| 4914f7e3 | 4.5 to 11.1 | 6.4 to 10.7 | 11 and 12 |
| With 1 to 3 | 2.9 to 4.8, and one laptop at 10.3 | 3.9 to 4.8 | 1 and 0 |
| With all five, on 6018fe0c | 1.6 to 3.9 | 3.3 to 3.8 | 0 and 0, of ten |

The laptop at 10.3 s was pinned to the slowest node. It was 50 ms late, and the check then kept its process busy for five seconds. In the last row two loads gave no verdict that counts: one never ended, and one began so late that its check ran into the second blackout.

This is where the time went, in seconds from the return of power, for half, 90% and all of the nodes. It is the first blackout of the first two rows. The third row's traces were not kept.

| Until a node | Before | With 1 to 3 | It is mostly |
| --- | --- | --- | --- |
| Listens | 2.3, 3.3, 4.8 | 2.0, 3.5, 4.2 | The JVM's start |
| Has been greeted by a fellow home | 3.5, 4.9, 6.9 | 3.1, 4.6, 5.6 | 58 handshakes, and waiting for that home |
| Has a shard in sync | 5.5, 7.0, 10.8 | 4.3, 5.3, 6.2 | Round trips and fsyncs |
| Has all in sync | 7.8, 9.3, 14.0 | 5.0, 6.4, 7.0 | Loading the stories that still change |
| Has served its last laptop of a long story | 9.7, 11.5, 14.1 | 7.3, 8.7, 9.8 | Downloads for pinned laptops |

| CPU of a mean node in its first 6 s | Before | With 1 to 3 |
| --- | --: | --: |
| The core | 4.2 | 3.2 |
| Of the core's time, downloads | 1.6 | 0.8 |
| The laptops' I/O | 1.4 | 0.7 |
| The two compilers | 6.8 | 6.4 |

**The changes were not timed one by one on those machines.** On one machine we had six nodes on seven cores, 840 light laptops that went on typing, and a last node that started 2 s late on one core. The machine was busy with other work.

| Build | The outage's keys were saved after, s |
| --- | --- |
| Before, with stories of 500,000 characters and the typing stopped | 4.5 |
| The head start and held watches alone, with those stories | 8.1, 6.5, 6.5 |
| With 1 to 3, and stories of 250,000 characters | 3.9, 4.6, 5.4 |
| With 1 to 4, alternating with the next row | 4.3, 5.8 |
| With the warm-up too | 3.3, 3.3 |

Only the last two rows had the same load. From the return of power they are 9.4 and 11.2 s against 9.6 and 8.7 s. The warm-up cut the CPU for loading stories from 0.91 s to 0.70, and on those full cores it put the listening off by 0.35 s.

## What it costs

- A story in use has only two copies until the head start ends, which is within 3 s of the first shard.
- The opens still come, just after the node is in sync. A rolling restart that stops the next node at that very moment meets a node that has yet to load its stories.
- For up to ten seconds after a blackout most laptops have no standby, so a second failure then costs them a dial.
- Each start takes some tenths of a second more of a spare processor. A node with two processors or fewer has no warm-up.

## Wrong guesses

- The head start alone did not help on one machine. The downloads remained, and a guest that lacked a quorum subscribed to a starting home after all, which then drew in the third. It does not do that after a blackout.
- We first meant the starting node to hold the opens. It cannot tell a repair, which its fellow needs, from a story that is only in use, and would have kept thousands of stale requests.
- We meant a late node to turn laptops away. Had each node done so once half were in sync, thousands would have dialled again at nodes that were a moment from serving them. A truly late node gets few laptops anyway: five to ten.
- We took the laptop at 10.3 s for a stalled connection.
- `faults load` with 740 real laptops on three cores was no use as a small blackout. The laptops took up to 48 s by themselves.

## What stands in the way of three seconds

The slowest node needs 0.7 s to read its disk, 0.7 s to meet its fellows and 1.4 s to get in sync. A pinned laptop's download then takes up to 1.9 s on its core.
About a third of that core's time is in the interpreter, by `perf` on one machine. These are not built:

- Reading the disk and dialling while the node is still building its routes.
- Building a guest's first copy off the core, as a home's is.
- A warm-up of the whole protocol, and not only of loading.
