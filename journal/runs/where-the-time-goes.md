# Where a key's time goes under ten desks

A typical key is saved in 25 ms, which is three times the limit of these machines, and the slowest hundredth in over 228 ms, which is at least five times. **The tail comes from one to three slow machines that keep their laptops**, and the rest of the time goes to packets.

This is the main job at full size: `bench election --case desks`, with 42,000 laptops, 42,800 keys a second, ten stories of 2 million characters, TLS, fsync and search awake. There are 30 nodes of four cores and 12 load machines of eight.
They are virtual machines whose network is a tunnel that uses their own cores, and whose hosts withhold some of their time.

## The time and the limit

The run is seed 6121 at 0398b4b2, measured for 120 s after 60 s of warm-up. It was the first on those machines, and is the only valid one of three. It is also the best at the median, and [the others](#every-run-of-ten-desks) follow.

| | Typical, ms | Limit, ms | Slowest 1%, ms | Limit, ms |
| --- | --: | --: | --: | --: |
| Saved, in a hot story | 25 | 8 | 228 | 43 |
| Saved, in another story | 26 | 8 | 241 | 43 |
| Seen, in another story | 34 | 8 | 307 | 43 |
| Seen by the last of a hot story's 1,350 | 103 | 28 | 830 | 120 |

We counted the limits from bare TCP handshakes and fsyncs that ran throughout, on the same loaded machines.

- A save needs a round trip to a node, one to another home, and an fsync. One round trip with an fsync took 5.0 ms, and a node's commit 1.7 ms, so two round trips make about 8 ms. For the tail we use the p99 of one trip and one fsync, which is too low a limit.
- A crowd has a key only when its slowest machine has. The slowest of the round trips to all nodes took 23 ms, and 120 ms at p99. We add 5 ms to the typical one for the save.
- The load itself slows those handshakes. The least round trip between these machines is 2 ms, which would allow a save in about 6 ms.

## Each phase, on each machine

Every figure was worked out for each of the 30 nodes. The columns give the value that half of them stayed within, then 90%, and then the highest. The last three columns are the nodes with most of the slowest saves.

| | Half | 90% | Last | n15 | n4 | n17 |
| --- | --: | --: | --: | --: | --: | --: |
| saved p50, ms | 29 | 37 | 64 | 64 | 37 | 32 |
| saved p99, ms | 128 | 312 | 1,436 | 1,436 | 960 | 351 |
| of the slowest saves, % | 0.4 | 6.5 | 47 | 47 | 19 | 11 |
| of the slowest sights, % | 0.1 | 4.9 | 45 | 45 | 12 | 0.3 |
| seen last here, % | 2.9 | 5.4 | 6.6 | 5.6 | 3.0 | 6.6 |
| keys a second | 1,421 | 1,616 | 1,884 | 1,173 | 1,611 | 1,547 |
| connections | 2,405 | 3,703 | 3,978 | 2,405 | 2,149 | 3,606 |
| edits a second | 8,035 | 12,795 | 13,000 | 7,916 | 7,130 | 12,652 |
| packets sent a second | 17,821 | 30,146 | 33,786 | 11,262 | 11,937 | 26,758 |
| gap, ms | 1.0 | 3.5 | 251 | 251 | 79 | 4.3 |
| beat, ms | 8.9 | 14 | 16 | 16 | 9.7 | 15 |
| wait for the core thread p50, ms | 0.8 | 1.1 | 1.3 | 1.1 | 1.3 | 1.1 |
| wait for the core thread p99, ms | 6.9 | 18 | 67 | 67 | 50 | 20 |
| queue p50, ms | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| queue p99, ms | 3.3 | 8.1 | 18 | 18 | 16 | 8.1 |
| turn p50, ms | 0.5 | 0.8 | 0.9 | 0.5 | 0.8 | 0.9 |
| turn p99, ms | 7.7 | 13 | 25 | 25 | 18 | 14 |
| commit p50, ms | 1.7 | 2.3 | 3.5 | 2.3 | 3.5 | 1.9 |
| commit p99, ms | 9.1 | 18 | 45 | 45 | 28 | 18 |
| arrival to saved p50, ms | 18 | 19 | 39 | 34 | 19 | 18 |
| arrival to saved p99, ms | 89 | 197 | 244 | 244 | 192 | 188 |
| machine: programs, % | 19 | 23 | 26 | 16 | 23 | 22 |
| machine: kernel, % | 34 | 37 | 38 | 24 | 31 | 34 |
| machine: idle with the disk at work, % | 4.4 | 6.0 | 6.4 | 3.4 | 3.5 | 2.8 |
| machine: idle, % | 36 | 41 | 47 | 22 | 24 | 30 |
| machine: withheld, % | 3.5 | 17 | 34 | 34 | 19 | 12 |
| core thread: running, % | 43 | 48 | 53 | 44 | 53 | 47 |
| core thread: queued for a processor, % | 18 | 24 | 28 | 23 | 28 | 22 |
| sockets' threads, % of a core | 24 | 33 | 34 | 20 | 24 | 33 |
| disk's threads, % of a core | 11 | 12 | 14 | 9.3 | 12 | 10 |
| search, % of a core | 6.0 | 8.6 | 12 | 7.7 | 11 | 7.0 |
| collector, % of a core | 1.1 | 1.3 | 1.6 | 1.3 | 1.1 | 1.3 |
| compilers, % of a core | 5.4 | 7.1 | 8.5 | 8.3 | 8.5 | 6.3 |
| other programs and the kernel's threads, % of a core | 84 | 88 | 90 | 64 | 75 | 83 |
| commit under way, % | 62 | 69 | 72 | 67 | 67 | 51 |
| paused by the collector, % | 0.5 | 0.7 | 0.8 | 0.8 | 0.8 | 0.6 |

The first five rows come from the laptops, which note the node that each key was on. The phases come from the nodes' histograms, whose buckets are coarse, so a p99 can be off by half. The rest is the kernel's counters.
[sample.js](where-the-time-goes/sample.js) reads them every five seconds, and [table.js](where-the-time-goes/table.js) makes the table.

On the median node, 18 of a typical key's 29 ms pass between its arrival and its save, and 11 on the way from the laptop and back. Of the 18, the commit takes 1.7, and a turn with its queue 1.6.
The rest is the trip to the other homes, the same steps there, and the beat's spacing of turns and commits. We did not time those apart.

## Computing, sending, disk and waiting

These are all 120 cores together.

| | Cores | Share, % |
| --- | --: | --: |
| Computing: the core threads, with the sockets that they serve themselves | 13.1 | 11 |
| Computing: search, the compilers, the collector and the rest | 5.2 | 4 |
| Sending: the sockets' threads | 7.7 | 6 |
| Sending: the tunnel | 13.0 | 11 |
| The kernel's own threads and interrupts, for the network and the disk | 21.4 | 18 |
| The disk's threads | 3.1 | 3 |
| Waiting: idle while the disk worked | 5.4 | 5 |
| Waiting: idle, for the next message or beat | 41.9 | 35 |
| Waiting: withheld by the host | 8.2 | 7 |

The kernel's row is what is left of the 63.5 busy cores, and the rest's is what is left of the nodes' 29. The nodes sent 624,000 packets a second and received 637,000, which is 29 for each key. About 513,000 were deliveries to laptops, and nearly each drew a TCP acknowledgement.
So packets cost up to twice what the nodes' own computing does. The median core thread also spent 18% of its time queued for a processor, though a third of its machine was idle.

## Why the last were last

**They were on slower machines.** The long tail runs from 312 ms, at 90% of the nodes, to 1,436 ms at the last. That node had fewer keys than most, but its host withheld 34% of its time, against 3.5% for the median node.
Its queue's p99 was only 18 ms. Its keys waited on their laptops, because it told them to leave a gap between offers, of 251 ms on average.

| Run | The node with most of the slowest saves has, % | Its host withheld, % | The median host, % | Its mean gap, ms |
| --- | --: | --: | --: | --: |
| Seed 6121 | 47 | 34 | 3.5 | 251 |
| Seed 6122 | 78 | 45 | 5.9 | 1,295 |
| Seed 6123 | 64 | 48 | 4.3 | 902 |
| Fifteen desks | 99 | 36 | 2.2 | 879 |
| Twenty desks | 98 | 25 | 4.1 | 1,500 |

Two smaller causes show too.

- **Waiting for others.** A slow home slows its two fellows, since a save then needs a second round, for pledges. The slowest node's fellows took 37 and 39 ms from arrival to saved, against 8 ms in the best triple.
- **More work.** Twelve nodes had 3,300 to 4,000 connections and up to 34,000 packets a second, and the others about 2,300 and 15,000, because crowds are given the homes of consecutive shards.

One well node, n8, had 35% of the slowest sights. A slow load machine would explain that, but we did not confirm it.

## What we tried

The first table, which we used to choose the work, came from other machines of the same kind, whose hosts withheld a median of 18%. That run was seed 6101 at 998ee59b, and was void. Its saved p99 was 1,457 ms, and the floor's 139.

| | Half | 90% | Last | n23 | n13 | n8 |
| --- | --: | --: | --: | --: | --: | --: |
| saved p50, ms | 95 | 222 | 803 | 803 | 433 | 165 |
| saved p99, ms | 574 | 1,765 | 1,999 | 1,999 | 1,779 | 1,765 |
| of the slowest saves, % | 0.4 | 11 | 41 | 41 | 19 | 13 |
| of the slowest sights, % | 0.0 | 1.4 | 75 | 1.3 | 0.6 | 1.4 |
| seen last here, % | 2.5 | 6.7 | 8.4 | 8.4 | 4.7 | 7.0 |
| keys a second | 1,363 | 1,743 | 2,287 | 1,048 | 1,494 | 1,321 |
| connections | 2,740 | 3,711 | 3,844 | 1,811 | 2,184 | 3,689 |
| edits a second | 8,571 | 12,099 | 12,349 | 7,790 | 7,993 | 11,311 |
| packets sent a second | 16,177 | 25,482 | 31,054 | 3,689 | 6,431 | 20,485 |
| gap, ms | 1.0 | 363 | 1,500 | 1,500 | 1,198 | 376 |
| beat, ms | 12 | 37 | 40 | 40 | 40 | 21 |
| wait for the core thread p50, ms | 1.3 | 4.7 | 16 | 16 | 8.3 | 1.7 |
| wait for the core thread p99, ms | 25 | 147 | 224 | 224 | 147 | 190 |
| queue p50, ms | 0.3 | 1.2 | 4.3 | 4.3 | 1.6 | 0.4 |
| queue p99, ms | 11 | 77 | 236 | 236 | 164 | 26 |
| turn p50, ms | 0.9 | 4.7 | 13 | 13 | 6.1 | 1.2 |
| turn p99, ms | 17 | 79 | 228 | 228 | 145 | 36 |
| commit p50, ms | 3.0 | 7.3 | 18 | 18 | 15 | 2.9 |
| commit p99, ms | 31 | 53 | 97 | 96 | 97 | 42 |
| arrival to saved p50, ms | 60 | 97 | 183 | 182 | 183 | 88 |
| arrival to saved p99, ms | 367 | 478 | 871 | 818 | 871 | 448 |
| machine: programs, % | 22 | 25 | 29 | 14 | 15 | 24 |
| machine: kernel, % | 30 | 35 | 37 | 15 | 16 | 30 |
| machine: idle with the disk at work, % | 3.7 | 5.6 | 6.7 | 1.8 | 2.2 | 3.0 |
| machine: idle, % | 25 | 33 | 38 | 11 | 12 | 23 |
| machine: withheld, % | 18 | 31 | 57 | 57 | 55 | 20 |
| core thread: running, % | 49 | 54 | 58 | 48 | 47 | 53 |
| core thread: queued for a processor, % | 22 | 25 | 27 | 24 | 22 | 23 |
| sockets' threads, % of a core | 29 | 36 | 38 | 11 | 14 | 31 |
| disk's threads, % of a core | 10.0 | 14 | 14 | 5.5 | 5.4 | 9.0 |
| search, % of a core | 11 | 18 | 21 | 16 | 18 | 17 |
| collector, % of a core | 1.3 | 1.5 | 1.5 | 1.4 | 1.3 | 1.3 |
| compilers, % of a core | 6.7 | 8.9 | 12 | 12 | 8.6 | 8.9 |
| other programs and the kernel's threads, % of a core | 75 | 87 | 89 | 44 | 46 | 76 |
| commit under way, % | 60 | 75 | 78 | 49 | 58 | 54 |
| paused by the collector, % | 0.7 | 1.0 | 1.4 | 1.4 | 1.2 | 0.9 |

It pointed at the slow machines, so we [moved their laptops away](../unfinished/leaving-a-slow-node.md). The slow nodes' share of the slowest saves fell from 60% to 3% with short stories. With stories of full size the saved p99 rose to 2,445 ms, so we took that out.

We also tried four settings, in one void run of 375 s with short stories and laptops that leave. [All nodes changed setting together](where-the-time-goes/settings-by-the-clock.patch) every 25 s, three times over. Each cell gives the three turns' median second, in the hot stories.

| Setting | Saved p50, ms | Saved p99, ms | Seen p99, ms | Packets sent, thousands a second |
| --- | --- | --- | --- | --- |
| As it is | 50, 64, 128 | 296, 744, 543 | 532, 1,910, 858 | 575, 575, 540 |
| The gap is at most four times the wait | 56, 70, 105 | 296, 1,095, 571 | 595, 2,120, 771 | 584, 576, 543 |
| That, and crowds get a batch every 100 ms, not 50 | 50, 51, 91 | 362, 224, 657 | 521, 419, 1,005 | 450, 478, 456 |
| That gap, and pledges are asked for much sooner | 54, 63, 151 | 310, 343, 684 | 503, 508, 1,233 | 563, 577, 520 |
| That gap, and turns and commits follow a shorter beat | 43, 56, 112 | 228, 503, 673 | 342, 1,369, 1,252 | 576, 600, 539 |

The machines drifted by more than any setting gained, so we kept none. Halving the crowds' batches saved only a fifth of the packets, where we had guessed half.
Asking sooner made 2.6 times the rounds of pledges beside the slowest home, and its fellows' mean save went from 89 ms to 114.

## Every run of ten desks

The two releases took turns on one set of machines, under the same load. Times are in ms, in the hot stories, and a star marks a run that is void because its generator was over 5 ms late.

| Seed | Nodes | Saved p50 | Saved p99 | Seen p99 | Other stories' saved p99 | Worst save | The floor's p99 | CPU for a key, µs |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| 6121 | 0398b4b2 | 25 | 228 | 830 | 241 | 1,968 | 43 | 680 |
| 6121 | 0.3.0 | 42 | 1,329 | 2,560 | 374 | 14,516 | 35 | 854 |
| 6122\* | 0398b4b2 | 34 | 183 | 764 | 544 | 2,343 | 81 | 701 |
| 6122\* | 0.3.0 | 52 | 628 | 1,744 | 562 | 10,740 | 57 | 867 |
| 6123\* | 0398b4b2 | 28 | 655 | 1,348 | 727 | 4,461 | 96 | 700 |
| 6123\* | 0.3.0 | 48 | 411 | 4,399 | 372 | 5,550 | 59 | 864 |

The median, the seen p99, the worst save and the CPU were better in all three pairs. **The saved p99 was worse in the third.** On the first, noisier machines the two were alike, with 1,457 ms against 1,350 for 0.3.0, in one void run each.
We changed machines because no run on the first was valid, and before any run of the final nodes.

## Pushed further

These are single void runs at 0398b4b2. Those with more desks had stories of 200,000 characters, and lasted 60 s. Every copy was equal at the end of each.

| Load | Keys a second | Saved p50, ms | Saved p99, hot and other, ms | Worst save, s | Refusals | CPU for a key, µs |
| --- | --: | --: | --- | --: | --: | --: |
| Fifteen desks | 64,200 | 45 | 211, 731 | 2.9 | 0 | 543 |
| Twenty desks | 85,700 | 172 | 6,591, 7,660 | 18.8 | 1 | 458 |
| Ten desks, and a rack loses power for 15 s | 42,700 | 40 | 535, 498 | 3.6 | 0 | 671 |

Fifteen desks cost little more than ten, since batches grow. At twenty, one node gave way first: it had 6,900 connections, a quarter of its time withheld, and a core thread that ran or waited for a processor 91% of the time. The median node's saved p99 was 1.1 s.
The rack's loss cost the worst key 1.8 s, and its return 1.4 s. The 3.6 s came before the fault.

## What stands in the way

1. **A slow machine keeps its laptops, and its gap punishes them.** The table above shows it in every run. Moving them made other nodes download big stories, and needs a better design first.
2. **Crowds are spread unevenly**, which doubles the packets on twelve nodes.
3. **Packets to laptops.** A seen p99 of 100 ms needs about twenty batches a second for each watcher, and here each packet's way through the kernel and the tunnel costs more than the node's work on it.
4. **These machines cannot show the target.** Their slowest round trip alone has a p99 of 120 ms or more under this load.

[The results](../../trials/results/where-the-time-goes) have the JSON of the runs that the performance page does not use.
