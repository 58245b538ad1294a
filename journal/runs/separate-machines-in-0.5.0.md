# Ten desks and blackouts on 30 machines, on the way to 0.5.0

Under ten desks the seen p99 fell from between 271 and 989 ms to between 163 and 261, and the saved p99 from between 132 and 173 to between 85 and 154. **That is still two and a half to five times the limit, and the aim of twice is missed.**
**So are the five seconds** after a blackout, in the hot story, and five desks on one machine have become slower.

One machine of 32 cores drives five desks at most, has no network, and gives nine nodes too few triples for a crowd to choose among. So these questions need separate machines.

## The questions

1. Do the round's fixes to memory and to the copier change [where a key's time goes](where-the-time-goes.md) under ten desks?
2. What does one node that is held to half of its processors cost the others, and which of four changes takes that away: even crowds, a gap that must earn its length, laptops that swap to their standby, and saves that do not wait for a slow home?
3. Where do the seconds after a blackout go, and do the changes to a starting node bring all copies together within five?
4. What gives way first under twenty desks, with carets, and when thousands of laptops dial at once?

The smallest cluster that answers them is the target's own 30 nodes, with four cores each, and twelve load machines of eight cores. From the run of twenty desks on there were sixteen, after hosts had withheld half the time of three.
The machines are virtual, their network is a tunnel that uses their own cores, and their processors differ by up to a factor of two. Each series below had other hosts.

## Ten desks, in turn with 0.4.0

Each run is `bench election --case desks --warm-up 60 --seconds 120`, with stories of full size, default settings and checked texts. One build's laptops drove both, and the new nodes were 9671039d.
Times are in ms. Saved is the worse of the hot and the other stories, and seen is the hot stories'. The limits are the run's own bare probes, [counted as before](where-the-time-goes.md#the-time-and-the-limit).

| Seed | Nodes | Saved p50 | Its limit | Saved p99 | Its limit | Seen p99 | Its limit | Worst save | Partial lists | Most withheld, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 7111 | 0.4.0 | 37 | 11 | 132 | 27 | 320 | 81 | 565 | 0 | 10 |
| 7111 | New | 28 | 10 | 85 | 23 | 163 | 62 | 362 | 1 | 9 |
| 7112 | 0.4.0 | 31 | 11 | 150 | 24 | 271 | 73 | 1,261 | 5 | 9 |
| 7112 | New | 34 | 10 | 143 | 34 | 241 | 97 | 974 | 6 | 26 |
| 7113\* | 0.4.0 | 37 | 13 | 173 | 84 | 989 | 186 | 1,650 | 5 | 15 |
| 7113 | New | 38 | 11 | 154 | 34 | 261 | 99 | 957 | 2 | 30 |
| 7114\* | 0.4.0, one held to half | 40 | 12 | 334 | 67 | 1,270 | 160 | 1,795 | 2 | 21 |
| 7114 | New, one held to half | 41 | 11 | 187 | 50 | 425 | 121 | 966 | 2 | 21 |

A star marks a void run. The typical save's limit is 1.6 times the probe's median, as it was then. The last column is the node whose host withheld most. [The results](../../trials/results/separate-machines-in-0.5.0) have every run's JSON.
No run had a refusal or a failed list. The seen p99 and the worst save were better in every pair, and the typical save in only the first. In the second pair the hot stories' saved p99 was worse, at 131 ms against 98.
The last pair had stories of 200,000 characters and lasted 90 s. The held node gave up half of its share and three quarters of its keys, and was not among the three slowest. Nor was it in 0.4.0's run, so that pair shows less than it was meant to.

## Where the time goes

This is the first new run, seed 7111. [table.js](where-the-time-goes/table.js) made the table, from samples three seconds apart. The columns give the value that half of the nodes stayed within, then 90%, then the highest, and then the three nodes with most of the slowest saves.

| | Half | 90% | Last | n20 | n2 | n13 |
| --- | --: | --: | --: | --: | --: | --: |
| saved p50, ms | 28 | 32 | 36 | 33 | 36 | 32 |
| saved p99, ms | 80 | 95 | 120 | 105 | 115 | 120 |
| of the slowest saves, % | 2.6 | 4.7 | 9.4 | 9.4 | 8.6 | 5.6 |
| of the slowest sights, % | 2.5 | 6.2 | 12 | 6.2 | 12 | 7.4 |
| seen last here, % | 3.1 | 4.2 | 5.8 | 4.2 | 5.8 | 3.1 |
| keys a second | 1,424 | 1,677 | 1,837 | 1,424 | 1,333 | 839 |
| connections | 2,799 | 3,050 | 3,147 | 2,719 | 2,931 | 2,438 |
| edits a second | 8,477 | 8,836 | 9,184 | 8,477 | 8,680 | 7,999 |
| packets sent a second | 19,265 | 22,598 | 27,350 | 18,186 | 21,257 | 15,146 |
| gap, ms | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| beat, ms | 8.4 | 8.8 | 9.0 | 8.5 | 8.6 | 7.7 |
| wait for the core thread p50, ms | 0.8 | 0.9 | 1.1 | 1.0 | 1.1 | 1.0 |
| wait for the core thread p99, ms | 7.8 | 9.5 | 12 | 12 | 9.9 | 12 |
| queue p50, ms | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| queue p99, ms | 3.5 | 4.7 | 6.6 | 6.6 | 6.2 | 5.5 |
| turn p50, ms | 0.5 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 |
| turn p99, ms | 7.2 | 9.1 | 9.9 | 9.9 | 9.8 | 9.7 |
| commit p50, ms | 1.8 | 2.3 | 3.6 | 2.5 | 3.6 | 2.6 |
| commit p99, ms | 8.4 | 9.6 | 15 | 11 | 15 | 14 |
| arrival to saved p50, ms | 16 | 18 | 19 | 19 | 19 | 18 |
| arrival to saved p99, ms | 60 | 76 | 81 | 76 | 75 | 81 |
| machine: programs, % | 23 | 24 | 25 | 23 | 23 | 22 |
| machine: kernel, % | 39 | 40 | 40 | 37 | 39 | 35 |
| machine: idle with the disk at work, % | 5.1 | 5.4 | 5.7 | 4.1 | 5.2 | 4.4 |
| machine: idle, % | 32 | 35 | 38 | 29 | 26 | 29 |
| machine: withheld, % | 0.8 | 3.6 | 8.8 | 6.3 | 6.9 | 8.8 |
| core thread: running, % | 46 | 48 | 50 | 49 | 48 | 48 |
| core thread: queued for a processor, % | 22 | 25 | 27 | 27 | 27 | 27 |
| sockets' threads, % of a core | 28 | 31 | 35 | 29 | 33 | 24 |
| disk's threads, % of a core | 11 | 12 | 12 | 11 | 9.9 | 12 |
| search, % of a core | 9.3 | 12 | 13 | 9.9 | 7.9 | 10 |
| collector, % of a core | 1.1 | 1.5 | 1.6 | 1.1 | 1.5 | 1.1 |
| compilers, % of a core | 5.8 | 6.4 | 6.8 | 6.5 | 6.8 | 6.4 |
| other programs and the kernel's threads, % of a core | 91 | 94 | 96 | 88 | 93 | 87 |
| commit under way, % | 63 | 66 | 70 | 63 | 70 | 66 |

| All 120 cores | Cores | Share, % |
| --- | --: | --: |
| Computing: the core threads | 13.6 | 11 |
| Computing: search, the compilers, the collector and the rest | 6.1 | 5 |
| Sending: the sockets' threads | 8.4 | 7 |
| Sending: the tunnel | 15.5 | 13 |
| The kernel's own threads and interrupts, and other programs | 25.5 | 21 |
| The disk's threads | 3.3 | 3 |
| Waiting: idle while the disk worked | 5.8 | 5 |
| Waiting: idle, for the next message or beat | 39.0 | 33 |
| Waiting: withheld by the host | 2.0 | 2 |

**The long tail between nodes is nearly gone in this run**: from 95 ms at 90% of the nodes to 120 at the last. The last three were those whose hosts withheld most, 6 to 9%.
Connections now run from 2,800 on the median node to 3,150, and in 0.4.0's run to 3,750. A healthy cluster asks for pledges three times as often as before, 3,200 times a second against 900, and takes no more processor time.

## The way there

These are single runs, each on other machines, so they show causes and not gains. All but the first had stories of 200,000 characters.

| Nodes | Median host withheld, % | Saved p99 | Seen p99 | What it showed |
| --- | --: | --: | --: | --- |
| 4914f7e3, with settings in turn | 4 | 311 | 1,481 | The tail came in spells of 10 to 30 s, when a node that followed all ten crowds met a busy host. |
| Even crowds, and one node held to half | 5 | 1,422 | 23,298 | Another node, whose host withheld 38%, was [23 s behind for five minutes](../decisions/who-is-behind.md), and kept its laptops. |
| Leaving, the late home and the bounded gap; one held from mid-run | 15 | 432 | 2,787 | Four nodes emptied with no stall and no download. The held one still fell behind, since a home's work stays. Void. |
| 6018fe0c with carets; one held from mid-run | 11 | 4,387 | 27,378 | An emptied node took new laptops and fetched stories for them, which it now refuses. Void, with the generator 94 ms late. |

*Held to half* means that a real-time loop took each of its four processors for half of the time, in slices of 5 to 20 ms.

In the first two runs all nodes [changed settings together](separate-machines-in-0.5.0.patch) every 12 s. Each cell gives three turns' median second, in the first run's hot stories. The first turns of the last three rows fell in a bad half minute.

| Setting | Saved p50, ms | Saved p99, ms | Packets, thousands a second | Busy cores |
| --- | --- | --- | --- | --- |
| As it was | 45, 42, 43 | 441, 1,115, 162 | 577, 597, 594 | 70, 75, 72 |
| Readers' batches twice as far apart | 40, 32, 38 | 243, 646, 160 | 434, 435, 435 | 69, 69, 69 |
| Turns and commits three times as often | 48, 37, 41 | 165, 369, 462 | 614, 605, 588 | 72, 72, 73 |
| Half as often | 43, 43, 52 | 129, 155, 222 | 585, 559, 549 | 68, 68, 70 |
| A crowd's packets spread out, to keep the tunnel's queue short | 41, 42, 42 | 185, 158, 344 | 605, 597, 570 | 72, 72, 73 |
| A second node is asked for news after 20 ms, not 4 | 61, 36, 39 | 438, 133, 156 | 581, 606, 598 | 68, 72, 72 |
| [Pledges at once beside a late home](../decisions/a-late-home.md) | 61, 35, 38 | 505, 125, 125 | 569, 611, 604 | 72, 72, 72 |
| Pledges after twice the time of two votes | 57, 38, 35 | 350, 131, 138 | 571, 614, 601 | 70, 72, 72 |

**We had blamed packets, and were wrong.** Over a quarter fewer saved a twenty-fifth of the processors, since the tunnel batches when it is busy. The longer period gained about 5 ms of a save, but on a real network it would only make readers wait, so we left it out.

## The fault run

Twelve `faults load`s typed for 590 s with seeds 6530 to 6541, [as before](separate-machines-in-0.4.0.md#faults-at-full-size-at-0398b4b2), on 9671039d. None of 2,660,744 saved edits was lost. **FIVE_SECONDS was again broken after both blackouts.** Every other promise that had cases held.

| Fault, of about 10 s | Last copy matched in the first load, s | In the other eleven, s | Stories late |
| --- | --: | --: | --: |
| One node loses power, and its disk is empty | 0.9 | 1.9 | 0 |
| A rack is cut off from everybody | 0.6 | 0.8 | 0 |
| A rack loses power | 3.2 | 2.0 | 0 |
| A rack is paused | 0.7 | 0.9 | 0 |
| All three racks are cut off from each other | 2.0 | 1.0 | 0 |
| A rack hears the others, but is not heard | 0.5 | 0.7 | 0 |
| All laptops are cut off | 2.8 | 2.1 | 0 |
| A rack is killed | 2.8 | 2.3 | 0 |
| All 30 lose power | **6.8** | 4.2 | 2 |
| All 30 lose power, and one disk is empty | **10.8** | 4.8 | 1 |

The first load's hot story was late both times: 11 of its 347 copies, and then all. The other late story was one that a guest could not answer for at five seconds.
From the return of power, the nodes listened after 2.5 to 3.2 s. Half were in sync after 4.9 s and 90% after 5.5, and the last after 5.6 s, or 7.8 with the empty disk. The five seconds begin once all listen.

Shorter runs had shown more, with the blackouts in their first minute. These are the first load's two blackouts, and the worst of the others.

| Nodes | All lose power, s | One disk is also empty, s |
| --- | --- | --- |
| 4914f7e3 | 11.1, and 10.9 | 9.9, and 10.7 |
| The first part of [the head start](../decisions/head-start.md) | 10.3, and 4.8 | 4.7, and 4.8 |
| All of it, on 6018fe0c; two loads had started too late to count | 3.3, and 3.9 | 3.7, and 3.8 |

By the ninth round the hot story has had about half a million more edits than there. We guessed that loading and downloading it is what grew, and did not trace that. [A later run](an-aged-blackout.md) did.

## Pushed further

These are single runs of cb9c118d, with stories of 200,000 characters. One node lost power for 15 s in each, and every copy was equal at the end.

| Load | What happened |
| --- | --- |
| Twenty desks, 85,700 keys a second; void, with the generator 15 ms late | Saved p50 146 ms and p99 1.1 s. The worst save took 4.8 s, and the longest wait for a save or a warning 2.01 s, against an aim of 2. Nobody was refused, and 30 lists were partial. |
| Ten desks with carets, and 20,290 readers dial at once | Half were live after 2.0 s and the last after 5.8. The typists' saved p99 went from 213 ms to 2.0 s, and their worst save took 5.7 s. All were told within 1.9 s. |

At twenty desks every core thread ran for two thirds of the time and waited for a processor for a fifth, so that is about the limit. A year's stories were [tried only small](a-small-aged-cluster.md), and ten desks with carets have no valid run of their own.

## One quiet machine

The two releases took turns on 32 cores, three times. The new nodes were 9671039d for five desks and where a row says so, and otherwise 68b18afd. A star marks a void run.

| ms | 0.4.0 | New |
| --- | --- | --- |
| Five desks on nine nodes: saved p50 | 10.1\*, 11.5\*, 10.0 | **12.6, 13.5, 11.1** |
| Their saved p99, whose aim is 25 | 68\*, 63\*, 50 | **95, 86, 57** |
| Their seen p99, whose aim is 100 | 141\*, 134\*, 122 | **168, 154, 123** |
| Their partial lists, in number | 14, 17, 13 | **18, 22, 15** |
| Their garbage for a key, kB | 21.5, 21.1, 21.5 | **25.2, 25.3, 24.8** |
| `failover`: a node is killed, seen above calm | 128, 224, 244 | 167, 157, 155 |
| A rack is then killed: the worst key | 243, 203, 320 | **777, 515, 1,165** |
| `catch-up`: a restart | 2,120, 2,140, 2,000 | 2,120, 2,510, 2,170 |
| An empty disk | 2,730, 2,480, 2,680 | 2,650, 3,170, 2,800 |
| A blackout | 2,770, 2,560, 2,650 | 2,150, 2,010, 2,160 |
| `saturation` at four times the load: the worst hold or kill | 2,120, 1,694, 1,921 | 1,573, 1,907, 1,573 |
| The longest until a key is saved or its typist is told | 2,830, 2,342, 3,118 | 2,131, 1,864, 1,963 |
| `reconnect`: fifty backlogs are saved | 2,432\*, 2,475\*, 2,310 | 2,274\*, 3,137, 2,450\* |
| The rack's kill again, on 9671039d | 586, 298, 218 | 228, **549, 926** |
| `open`, on 9671039d: the big story | Cut short, 135\*, 134\* | 137\*, 158\*, 142\* |
| The last of 600 opens while 150 type | Cut short, 8,122\*, 7,369\* | **10,330\*, 8,561\*, 8,938\*** |

**Five desks are worse in every pair, and a rack's kill in five of six. We have not found why.** The release's earlier fixes are in these runs too. The leads are the threefold rounds of pledges, and the audit, which saves far more stories a second than it did.

## What stands in the way

1. **We reckon that a key's way has about twenty wake-ups of threads**, and here each costs about half a millisecond: the core thread is queued for 22% of the time, over some 440 turns a second. No setting of the beat moved the typical save.
2. **A slow home keeps a home's work.** With 76 offers a second left, one core thread still ran for 67% of the time. Its profile is flat, and a sixth is look-ups in tables. Only moving its shards would relieve it.
3. **A blackout under an aged hot story** misses the five seconds, as above.
