# A reporter's backlog, and everybody else's keys

## The problem

40,000 offline keys are about 2,100 edits. They were saved in 130 to 230 ms, and every reader had to place them all before the next live key, at 2.5 to 4.4 µs each.
The others' seen p99 was 150 to 235 ms. The reporter's own laptop also stood still for each chunk of the 2M characters that it had missed, and so did all that shared its thread.

| Option | Why, or why not |
| --- | --- |
| Let live keys overtake, on the reader or in the fan-out | A typist who is further on types into the backlog and names it in stamps, so the key drags the backlog with it. Not built. |
| A smaller window on the laptop | A train needs the large one, and fifty windows do not know of each other. Not built. |
| A fixed rate at intake | Twenty reporters with 40,000 scattered edits each would break the promise of five seconds. Not built. |
| **Slices at intake, only while a crowd types** | Chosen: see `BacklogThrottle`. When typing stops so does the pacing. Each node counts the backlogs in the saved stream (`TypingActivity`), so they share one pace with no new message. |
| Fetch a batch's leaves before placing it (7fb77a9, gone in f65cf64) | 5 to 15% off a merge, on alternate replicas in one busy process. Not worth a second way to read the index. It came back (1c56edc) once the tree was in flat arrays. |

On the laptop, `Download` applies a watched chunk in slices, and does not order an unwatched one until the end. A short tie is now stepped through and not sorted (2ce7f04),
which took a merge from 750 to 655 bytes of garbage an edit; its time was lost in the noise.

## Where it stands

`bench reconnect --runs 1 --seconds 12 --warm-up 5`: 30 nodes and 201 laptops on one 32-core virtual machine, in new JVMs, three runs of each commit in turn. In the second and third of
each, the host kept the machine's processors waiting for 360 to 540 s in all; in the first, for under 40. Times are in ms.

| | 6c7cd52 | 3a0c281 | Target |
| --- | --- | --- | --: |
| One reporter: saved | 185, 207, 227 | 341, 467, 457 | 1,000 |
| Caught up | 593, 870, 876 | 850, 1,172, 960 | 2,000 |
| The others: saved p99 | **86**, **152**, **127** | 22, **83**, **54** | 50 |
| Seen p99 | **149**, **235**, **199** | 37, **127**, **66** | 50 |
| Seen, worst | 155, **250**, 220 | 53, 154, 82 | 250 |
| Fifty: saved | **6,400**, **5,561**, **5,130** | 4,408, **6,363**, 4,969 | 5,000 |
| Caught up | **11,498**, **10,796**, **12,121** | **8,610**, **9,930**, **9,514** | 5,000 |
| The others: seen p99 | **10,510**, **9,945**, **11,215** | **6,488**, **7,004**, **7,668** | 50 |
| The generator's lateness, p99 | 562, 595, 1,161 | 2,026, 2,220, 2,449 | |
| Laptops that left their node | 147, 145, 137 | 8, 13, 8 | |
| Largest node, MB | 555, 525, 604 | 334, 327, 331 | |

The price is that a reporter among a crowd is saved about 230 ms later, and with a watcher is caught up 80 to 300 ms later.

**Fifty still miss by far.** Two hundred laptops in one process must place 30 million edits, which at 4 µs is 120 core-seconds, while the nodes take nine of the 32 cores. We had
hoped that 32,000 edits a second would fit, and the generator's lateness shows that it does not. A laptop with a core of its own would be busy for an eighth of the time, but that has not been
measured. Building the order afresh and telling a watcher only the difference would halve the work; it is not built, since it stops the laptop's thread for 50 ms or more.

## Letting keys overtake, after all

We built what the first table had dismissed (806aa84, gone in be8635a). A watching laptop put each long streak in its author's queue and applied it in slices, so a key that referred to a backlog dragged along only part of that one.
With a quarter of the laptops on eight cores it worked: after the first moment no loop stood still for over 24 ms, against 105. At full size it lost. Fifty reporters, 30 nodes and 32 cores, times in ms:

| Rest between slices | Caught up | The others: saved p99 | Seen p99 | On every typist's screen | The laptops' cores |
| --- | --- | --- | --- | --- | --- |
| **No overtaking** | 5,762, 5,327 | 2,351, 1,486 | 2,875, 1,785 | 4,098, 3,801 | 9.2, 9.3 |
| 1 ms | 8,671 | 1,352 | 4,428 | 9,254 | 14.3 |
| 3 ms | 6,215, 5,963 | 730, 625 | 2,400, 2,122 | 8,222, 7,567 | 12.9, 12.2 |
| 8 ms | 6,382, 6,355 | 763, 989 | 2,910, 1,242 | 11,572, 11,599 | 11.7, 11.7 |
| 16 ms, and longer slices for downloads | 5,361 | 744 | 903 | 17,295 | 11.1 |

Queued edits live long enough for the collector to copy them: its share of the machine went from 2% to 6 or 8%. No setting came near 50 ms, and each made the last screen at least twice as late. We added that column
so that putting work off could not pass for doing it. The benchmark also stopped noting a time for each of the reporters' two million steps, which it had never used; that spares the laptops' process some memory.

What stayed:

- A scattered edit is [a quarter to a third cheaper](data-structure.md).
- A backlog of this size sets many readers compacting their files at once, so a compaction now rests ten times as long between slices (9b135a0). Its gain was lost in the noise.
- The typists had everything at 4 s and the reporters only at 5.5. We take it that a download got one slice for each turn of a loop whose turns had grown long. After a long turn it now applies all that has come (ae04bd7).

**The others still wait seconds, not 50 ms.** The same load on each loop, with a quarter of the laptops on eight cores and 3 nodes, gave a seen p99 of 146 ms and was caught up in 3.3 s. So something does not grow with the cores.
A fifth of the machine is idle while the loops are late, and up to an eighth is clearing new pages; we suspect [the heap's growth](opening.md), but G1 did no better in one run (1,750 ms). An edit still leaves 500 bytes of garbage.

## Old against new

b7cdf68 and c0786e5, three runs of each in turn, with 30 nodes on a 32-core machine that ran nothing else of ours. Times are in ms.

| | b7cdf68 | c0786e5 | Target |
| --- | --- | --- | --: |
| One reporter: caught up | 793, 804, 787 | 777, 679, 714 | 2,000 |
| The others: saved p99 | 13, 15, 20 | **101**, 33, **62** | 50 |
| Seen p99 | 23, 24, 45 | **167**, **51**, **107** | 50 |
| Fifty: saved | 4,753, **5,131**, **5,164** | 3,935, 4,024, 4,115 | 5,000 |
| Caught up | **8,971**, **8,509**, **8,558** | **5,951**, **5,387**, **5,384** | 5,000 |
| The others: seen p99 | **6,189**, **5,370**, **5,206** | **2,031**, **2,279**, **2,660** | 50 |

**One reporter now disturbs the others more than before**, and did on eight cores too (290 to 559 against 175 to 246). It is not ae04bd7, without which we saw 220 and 72, nor the nodes' ahead-of-time cache, without which 55 and 200;
one more run as it stands gave 136. Nor did ae04bd7 help the fifty, who took 5,971 and 5,421 without it. The two runs above with no overtaking had 21 and 20, on another machine, and did not fetch a live batch's leaves together (`StoryReplica.apply`). So we suspect that
this code, which the first backlog runs cold on every laptop at once, costs more than it saves. The nodes changed between the two commits too.

We then tried it, without settling it. The others' seen p99 was 150, 72, 162 and 49 ms with the fetching, and 35, 30, 36, 70, 111 and 87 without; the runs differed in length, and in the one close pair it was 49 with and 111 without.
Two of the first four also had a node's laptops off its core, or all three homes hurrying, so neither of those is the cause. The fetching stays.

**The fifty depend on the laptops' heap, or on the hour.** The table's runs had `-Xmx24g`, `--seconds 12` and `--warm-up 5`. Twenty minutes later, with the default heap, they took 16.4 s as the code stands and 11.9 to 17.9 s in five runs without the fetching.
b7cdf68 was not run that way then.
