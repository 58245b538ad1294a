# All nodes send a busy story's batch together

One home of a busy story sends a batch once a period and tells the other nodes to send theirs, so a
key waits for one batch and not two. That took about 1 ms off being saved and being seen, which makes
us level with [the baseline](../runs/baseline.md) and no faster; the targets for being seen are still missed.

## The problem

On 30 virtual machines the hot story was saved at p50 14.8 ms and seen at 31.4, where the baseline
had 11.8 and 22.8. [The third vote](forged-ids.md) explained 2 to 3 ms of that. So we timed every
step of every key, on the code as it was. These are medians in ms, with TLS and a hot story of 100,000
characters. Medians do not add up exactly.

| Step | 9 nodes, data on a loop device | 30 nodes, data on the machine's own disk |
| --- | --: | --: |
| Laptop to guest and back | 4.3 | 2.8 |
| Guest to homes and back | 2.3 | 2.5 |
| Group commit and fsync on a home | 2.4 | 0.6 |
| From the second vote to the third | 1.9 | 1.2 |
| **Acknowledged** | **10.9** | **7.2** |
| The laptop's own fsync, meanwhile | 1.4 | 0.8 |
| The home's batch | 1.1 | 0.3 |
| A guest's batch, at p90, since the last screen has the unluckiest guest | 4.3 | 4.0 |
| Writing to a node's 45 sockets | 0.4 | 0.3 |
| **Seen on the last screen** | **21.5** | **21.5** |
| A bare round trip to the slowest machine | 6.2 | 9.6 |

Handing a write to the disk's thread and back took 0.1 ms, and timers were 0.1 ms late.

- **The disk was not the floor's.** The machines offer a loop device, on which a node's fsync took
  1.35 ms. On their own disks, where the floor is measured, it took 0.42. A slow fsync counts several
  times: a key waits for the one before its own, then for the slowest of three homes, and then for
  batches whose length follows the time of a save. One run of the final code on the loop device was
  saved at 9.7 ms and seen at 19.2, against 7.6 and 15.4. We believe that the 14.8 and 31.4 were
  measured on it, but their files do not say.
- **The last screen waited for a whole period**, on top of the home's. Each node had a timer of its
  own, so one of them had always only just sent.
- **Most of the rest is the slowest machine.** Five of the 42 lost 20 to 33% of their time to other
  tenants.

## The options

Commit f3d8b2ba has both trials as patches. They changed their settings every 1.5 s within one run, and
the runs are in [trials/results/sending-together](../../trials/results/sending-together). The first had 9
nodes, 150 typists and 45 readers a node. Times are the hot story's.

| Who sets the time | Period, ms | Saved p50, ms | Seen p50, ms | Seen p99, ms | Sends a second, each guest |
| --- | --: | --: | --: | --: | --: |
| Each node by itself | about 5 | 11.4 | 21.5 | 37 | 185 |
| Any home's batch, once half a period has passed | 4 | 14.8 | 23.6 | 48 | 296 |
| The same | 8 | 11.8 | 22.6 | 53 | 147 |
| The same | 12 | 9.8 | 22.9 | 45 | 85 |
| One home's batch | 4 | 13.7 | 22.5 | 38 | 221 |
| **One home's batch** | 8 | 11.0 | 21.5 | 37 | 122 |

Following any home needs no leader. But the three homes' batches arrived far enough apart to set
guests off early, so we follow one, which says so with `Flush`. We had expected to save most of a
period, and saw the same wait for a third fewer packets. We infer that the load machines, each with
135 readers behind one network queue, lose the rest when all their packets come at once.

The second trial had the whole desk on 30 nodes, with 6 s of each setting. Its p99s follow the
machines' stalls. The four rows in the middle hardly differ in their code, and so show the noise.

| Setting | Saved p50, ms | Seen p50, ms | Seen p99, ms | Nodes, cores |
| --- | --: | --: | --: | --: |
| Each node by itself | 7.0 | 21.2 | 114 | 15.2 |
| The same, with half the delays | 8.8 | 24.1 | 171 | 15.7 |
| Together, with a period of one save | 7.2 | 20.7 | 124 | 14.5 |
| The same, giving up on the leader after 1.5 periods | 6.9 | 19.8 | 47 | 14.8 |
| The same, and the other two homes send every third batch | 6.9 | 18.7 | 51 | 14.3 |
| The same, and pledges are asked for after 2 ms | 7.0 | 19.0 | 69 | 14.9 |
| Together, 0.6 of that period | 8.5 | 21.0 | 119 | 15.6 |
| **Together, 1.5 times that period** | 6.9 | 21.8 | 44 | 13.8 |

A longer period now costs the median key only half as much. It had the least CPU and the lowest seen
p99, so the period is at least 1.5 saves, and no longer one. That gives back the median's gain.

## The result

Three runs of each in turn, on 9 servers of 3 cores with the data on their own disks, and with the
first trial's load. Times are the hot story's.

| Code | Saved p50, ms | Saved p99, ms | Seen p50, ms | Seen p99, ms | Floor p50, ms | Nodes, cores |
| --- | --- | --- | --- | --- | --- | --- |
| Before (7c464969) | 8.3, 9.1, 8.8 | 20.4, 19.9, 20.2 | 15.9, 17.2, 16.2 | 29.9, 29.4, 30.6 | 2.9, 3.5, 3.8 | 5.5, 6.0, 5.7 |
| **After** | 6.7, 7.6, 7.7 | 17.6, 19.6, 16.7 | 14.7, 16.4, 15.4 | 27.6, 33.3, 28.4 | 2.6, 3.3, 3.3 | 5.4, 5.7, 5.3 |
| Baseline (9b1b1ad) | 8.6, 7.2, 7.0 | 20.3, 17.8, 16.9 | 16.2, 14.3, 13.7 | 29.0, 27.9, 29.3 | 5.1, 3.6, 3.0 | 6.1, 5.5, 6.2 |

The floor was a little lower in the runs after, so some of that gain may be the machines'. Saved p99
met its target in two of them, and missed it by 0.02 ms in the other. Seen p50 met its target in one,
and **missed** it by 0.04 and 1.9 ms. Seen p99 **missed** its target in all three, by 8 to 10 ms.

The second trial also ran `hot` six times, with three nodes on 8 cores of one idle machine. Sending
together, with a period of at least one save, lowered seen p50 in every run, by 0.4 to 1.0 ms. Seen
p99 was 9.1 to 11.4 ms, against 8.7 to 12.5. Hocuspocus and `election` were not run again.

## What else lost

- **Pledging unasked.** A home that had its own vote and one other pledged at once, with no timer. A
  pledge still needs a hop and a second fsync, so a guest's save stayed at p50 7.2 ms. Its p99 was 16.5,
  against 15.1 to 19.4 in the neighbouring settings, for a pledge on three votes of four.
- **Asking for pledges after 2 ms.** On 30 nodes that took a home's p99 for ordinary stories from 14–18
  ms to 11, and left the hot story's alone. But a quarter of the keys then had a second round, where a
  tenth do now, and each round makes a [passive home](passive-homes.md) with standbys active.
- **Sending hot typists to a home.** Not built: a save took 6.6 ms on a home and on a guest alike.
- **Writing from more threads.** In `hot` the writes to laptops take over a third of the core thread.
  With 16 connections on it and not 128, seen p50 was 4.9, 5.0 and 4.9 ms against 5.1, 5.5 and 4.4.
