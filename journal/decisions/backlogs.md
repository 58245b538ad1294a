# A returning reporter's backlog, and everybody else's keys

While many people are typing in a story, a node takes in a long offline backlog in slices, so that
live keys get in between. We also built a way for live keys to overtake the backlog on each laptop,
and removed it, because it made the last screen at least twice as late.

[Sealed pages](sealed-pages.md) have since replaced the slices.

**The targets are still missed.** With [40,000 scattered edits](#scattered-backlogs) a reporter, the
others' seen p99 is about 800 ms against a target of 50, and fifty reporters take about 30 s
against 5. The sections before that one used backlogs a twentieth of the size.

## The problem

40,000 offline keys are about 2,100 edits. They were saved in 130 to 230 ms, and every reader had to
place all of them before the next live key, at 2.5 to 4.4 µs each. So the other typists' seen p99
was 150 to 235 ms. The reporter's own laptop also stood still for each chunk of the 2M characters
that it had missed, and so did every laptop that shared its thread.

## The options

| Option | Verdict |
| --- | --- |
| Let live keys overtake the backlog | We first dismissed it: a typist who is further on types into the backlog and names it in stamps, so that key needs the backlog first. We built it later anyway, and [it lost](#overtaking-built-and-removed). |
| A smaller window on the laptop | A slow line needs the large one, and fifty laptops do not know of each other's windows. Not built. |
| A fixed rate at the node | Twenty reporters with 40,000 scattered edits each would break the promise of five seconds. Not built. |
| **Slices at the node, only while many are typing** | Chosen: see `OfflineEditThrottle`. When the typing stops, so does the pacing. Each node counts the backlogs in the stream of saved edits (`TypingActivity`), so nodes share one pace with no new message. |

## What slicing gained

`bench reconnect --runs 1 --seconds 12 --warm-up 5`, with 30 nodes and 201 laptops on one 32-core
virtual machine, in new JVMs. The two commits took turns, three runs each. In the second and third
runs the host kept the machine's processors waiting for 360 to 540 s in all, and in the first for
under 40 s. Times are in ms, and misses are bold.

| | Before (6c7cd52) | With slices (3a0c281) | Target |
| --- | --- | --- | --: |
| One reporter: saved | 185, 207, 227 | 341, 467, 457 | 1,000 |
| One reporter: caught up | 593, 870, 876 | 850, 1,172, 960 | 2,000 |
| The others meanwhile: saved p99 | **86**, **152**, **127** | 22, **83**, **54** | 50 |
| The others: seen p99 | **149**, **235**, **199** | 37, **127**, **66** | 50 |
| The others: seen, worst | 155, **250**, 220 | 53, 154, 82 | 250 |
| Fifty reporters: saved | **6,400**, **5,561**, **5,130** | 4,408, **6,363**, 4,969 | 5,000 |
| Fifty reporters: caught up | **11,498**, **10,796**, **12,121** | **8,610**, **9,930**, **9,514** | 5,000 |
| The others meanwhile: seen p99 | **10,510**, **9,945**, **11,215** | **6,488**, **7,004**, **7,668** | 50 |
| The load generator's lateness, p99 | 562, 595, 1,161 | 2,026, 2,220, 2,449 | |
| Laptops that left their node (a count) | 147, 145, 137 | 8, 13, 8 | |
| Largest node, MB | 555, 525, 604 | 334, 327, 331 | |

The price is that a reporter in a busy story is saved about 230 ms later, and, if the laptop is
watching the story, is caught up 80 to 300 ms later.

With fifty reporters the limit is the laptops' process. Two hundred laptops must place 30 million
edits, which at 4 µs is 120 core-seconds, while the nodes take nine of the 32 cores. We had hoped
that 32,000 edits a second would fit, and the generator's lateness shows that it does not. A laptop
with a core of its own would be busy for an eighth of the time, but we have not measured that.

## Overtaking: built and removed

In 806aa84 (removed in be8635a) a watching laptop queued each author's long stretch of edits and
applied it in slices. A live key that referred to a backlog then waited only for part of that one.
With a quarter of the laptops on eight cores it worked: after the first moment no event loop stood
still for over 24 ms, against 105. At full size it lost. These runs had fifty reporters, 30 nodes
and 32 cores, and times are in ms.

| Pause between slices | Reporters caught up | The others: saved p99 | The others: seen p99 | Backlogs on every typist's screen | Cores used by laptops |
| --- | --- | --- | --- | --- | --- |
| **No overtaking** | 5,762, 5,327 | 2,351, 1,486 | 2,875, 1,785 | 4,098, 3,801 | 9.2, 9.3 |
| 1 ms | 8,671 | 1,352 | 4,428 | 9,254 | 14.3 |
| 3 ms | 6,215, 5,963 | 730, 625 | 2,400, 2,122 | 8,222, 7,567 | 12.9, 12.2 |
| 8 ms | 6,382, 6,355 | 763, 989 | 2,910, 1,242 | 11,572, 11,599 | 11.7, 11.7 |
| 16 ms, and longer slices for downloads | 5,361 | 744 | 903 | 17,295 | 11.1 |

No setting came near 50 ms, and each made the last screen at least twice as late. We added that
column so that putting work off could not pass for doing it. Queued edits also live long enough for
the garbage collector to copy them, so its share of the machine went from 2% to 6 or 8%.

## Smaller changes on the laptop

| Change | Result |
| --- | --- |
| `Download` applies a watched chunk in slices, and puts an unwatched one in order only at the end | Kept. It is part of the first table. |
| A few siblings at one position are stepped through, not sorted (2ce7f04) | Kept. Garbage fell from 750 to 655 bytes an edit; the time was lost in the noise. |
| The tree is kept in [flat arrays](data-structure.md#the-tree-in-flat-arrays) | Kept. A scattered edit is a quarter to a third cheaper. |
| Fetch a batch's leaves before placing it (7fb77a9) | 5 to 15% off a merge. Removed (f65cf64) as not worth a second way to read the index, and brought back (1c56edc) with the flat arrays. It is a suspect below. |
| Compaction pauses ten times as long between slices (9b135a0), since a backlog sets many readers compacting at once | Kept. The gain was lost in the noise. |
| After a long turn of its event loop, a download applies all that has come (ae04bd7) | Typists had everything at 4 s and reporters at 5.5 s, and we guessed that a download got only one slice a turn. It did not help: without it the fifty took 5,971 and 5,421 ms. |
| Build the order afresh, and tell a watcher only the difference | Not built. It would halve the work, but stops the laptop's thread for 50 ms or more. |

The benchmark also stopped noting a time for each of the reporters' two million steps, which it had
never used. That spares the laptops' process some memory, and is no gain of the product's.

## Old against new

The code before the smaller changes and after them, three runs of each in turn, with 30 nodes on a
32-core machine that ran nothing else of ours. The laptops had `-Xmx24g`, with
`--seconds 12 --warm-up 5`. Times are in ms.

| | Before (b7cdf68) | After (c0786e5) | Target |
| --- | --- | --- | --: |
| One reporter: caught up | 793, 804, 787 | 777, 679, 714 | 2,000 |
| The others meanwhile: saved p99 | 13, 15, 20 | **101**, 33, **62** | 50 |
| The others: seen p99 | 23, 24, 45 | **167**, **51**, **107** | 50 |
| Fifty reporters: saved | 4,753, **5,131**, **5,164** | 3,935, 4,024, 4,115 | 5,000 |
| Fifty reporters: caught up | **8,971**, **8,509**, **8,558** | **5,951**, **5,387**, **5,384** | 5,000 |
| The others meanwhile: seen p99 | **6,189**, **5,370**, **5,206** | **2,031**, **2,279**, **2,660** | 50 |

Three things are unexplained.

**One reporter now disturbs the others more than before.** It did on eight cores too (290 to 559 ms,
against 175 to 246). Both the laptops and the nodes changed between the two commits, and one more
run of the new code gave 136 ms.

| Suspect | The others' seen p99, ms | Verdict |
| --- | --- | --- |
| ae04bd7 | 220 and 72 without it | Not the cause |
| The nodes' ahead-of-time cache | 55 and 200 without it | Not the cause |
| Laptops on the core thread, or only one home sending at once ([wake-ups](wake-ups.md)) | Two of the four runs "with" in the next row had one of these turned off | Not the cause |
| Fetching a live batch's leaves together (`LocalStory.apply`), which every laptop runs cold at the first backlog | 150, 72, 162 and 49 with it; 35, 30, 36, 70, 111 and 87 without. The two "no overtaking" runs, on another machine and without it, had 21 and 20. | Not settled. The runs differed in length, and the one close pair had 49 with and 111 without. The fetching stays. |

**Something does not scale with the cores.** The same load on each event loop, with a quarter of the
laptops on eight cores and 3 nodes, gave a seen p99 of 146 ms and was caught up in 3.3 s. At full
size a fifth of the machine is idle while the loops are late, and up to an eighth is clearing new
pages of memory. We suspect [the heap's growth](opening.md), but G1 did no better in one run
(1,750 ms). An edit still leaves 500 bytes of garbage.

**The fifty depend on the laptops' heap, or on the machine's state.** Twenty minutes after the
table's runs, with the default heap, they took 16.4 s, and 11.9 to 17.9 s in five runs without the
fetching. We did not run b7cdf68 that way.

## Scattered backlogs

The benchmark now puts each of the 40,000 keys in a place of its own, so fifty reporters bring two
million edits. These runs had TLS, 9 nodes on virtual machines of 2 cores, and the laptops on 8 of 8
cores, with `--seconds 24 --warm-up 8`. **Each figure is a single run.** Times are in ms.

| | No throttle | **Throttle** | Reporters on their own threads | That, and a slice every 2 ms | Target |
| --- | --: | --: | --: | --: | --: |
| One reporter: saved | 405 | 652 | 644 | 887, 1,439 | 1,000 |
| One reporter: caught up | 1,057 | 1,089 | 914 | 967, 1,185 | 2,000 |
| The others: seen p99 | 827 | 784 | 782 | 322, 609 | 50 |
| Fifty reporters: saved | 13,773 | 28,198 | 32,037 | 27,528, 24,881 | 5,000 |
| Fifty reporters: on every screen | 32,409 | 40,797 | 50,852 | 40,738, 35,016 | |
| The others: saved p99 | 9,175 | 76 | 95 | 2,722, 780 | 50 |
| The others: seen p99 | 25,149 | 641 | 832 | 3,656, 1,438 | 50 |
| The load generator's lateness, worst | 776 | 556 | 693 | 2,673, 1,443 | |

- **The throttle stays as it was.** Without it, fifty reporters stop everybody else for 25 s.
- It hardly slows one long backlog, whose pause rounds down to 1 ms or none. A slice every 2 ms
  (f29491a2, and for one backlog only in 79391c05) was removed. It left the others far from their
  target, cost the reporter's in one run of two, and was too fast for fifty.
- We guessed that a reporter's download held up the typists who shared its thread. Threads of its
  own (e0b89395) changed nothing, and were taken back.

With the throttle, the worst lateness is of the same order as the others' wait. So much of that wait
is probably in the load machines, where three laptops share a core; we have not measured a laptop
with a core of its own. Fifty reporters in 5 s would be 400,000 edits a second through one node's
thread. With no throttle they went at 145,000, and the typing stood still.

## With a core for each typist

`bench reconnect --typists 12` has the same reporters, and few enough typists that the load machine
is not what they wait for. These are single runs with TLS, 9 nodes and all laptops on a virtual
machine of 32 cores, with `--seconds 24 --warm-up 4`. Times are in ms, and misses are bold.

The other design is a **window** (2c574f57, removed in 054f9ca4). A slice goes in only when the last
is saved, and a story's backlogs share 4,096 unsaved edits, also when nobody types.

| | Throttle, 12 typists | Window, 12 typists | Window, 150 typists | Target |
| --- | --: | --: | --: | --: |
| One reporter: saved | 560 | 946 | **1,155** | 1,000 |
| The others: saved p99 | 43 | 14 | **267** | 50 |
| The others: seen p99 | **57** | 22 | **350** | 50 |
| The others: seen, worst | 99 | 22 | **361** | 250 |
| Fifty reporters: saved | **33,284** | **32,238** | **33,275** | 5,000 |
| Fifty reporters: on every screen | 42,302 | 33,518 | 67,082 | |
| The others: seen p99 | **251** | **247** | **47,350** | 50 |
| The load generator's lateness, worst | 245 | 215 | 9,077 | |

- **One reporter's misses are mostly the load generator's.** The others' seen p99 of 784 ms is 57 ms
  here, though on other machines and with a tenth of the keys.
- **The fifty are the product's.** While people type, the throttle admits 32,000 edits a second, so
  two million would take 62 s. The runs end sooner only because the typing stops. The rest then goes
  at about 90,000 a second, which is what these nodes can do.
- A home's core thread spends about 5 µs on an edit, and 5 s would need about 1.5. The profile is flat:
  admitting is 30%, saving 14%, packing pages 9% and sending 8%. Each handles one edit at a time, so
  the target needs a backlog to be checked, logged and sent as one block. That was not built.
- **The window was removed**, though it spares the others one reporter. It gains the fifty nothing,
  and it ties a backlog's speed to the time of a save. If saves took 200 ms, twenty reporters with
  40,000 edits each would need 40 s, against the promise of five.
- A list in place of two trees for an author's unsaved edits (0855289b) was removed too. For 1.2
  million edits on a busy machine, the core thread took 6.5, 6.0 and 6.2 s of CPU with it, and 6.5,
  7.0 and 5.6 without. It came back for [large transactions](large-transactions.md).
