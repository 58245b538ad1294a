# What a laptop costs: opening the big story, and watching it

The desk opens the big story 1,350 times, and then applies 900,000 keystrokes a second to those copies. *Quiet* figures are from a 32-core machine
that ran only the nodes and laptops of the benchmark. *Shared* figures are CPU time on one at a load average of 90 to 240, and compare only with each other.

## Opening

`bench text` loaded the story in under 100 ms, yet an open cost a laptop 680 to 710 ms (shared). A flight recording showed three causes.

- **Ordering it chunk by chunk**, 37%. We had done that so that no step was long. But placing spans one at a time costs several times one `TreeWalk`
  of everything. A first download, which nobody can read yet, is now ordered once, at its end. The price is one step of about 45 ms (shared) on the laptop's thread.
- **Stamps**, over 30%. The story had only been measured as typed on one replica, where a stamp names one burst. Typed by 150 laptops at once,
  the frontier never fits in 16 entries, and a laptop stamped every burst to name 16 more. Now it does not stamp again until another burst has come,
  and a frontier that cannot be told exactly gets 4 entries. After such a crowd, more bursts count as concurrent than were; with up to 16 nothing changes.
- **Comparing authors by name**, 8%, since each page made its own objects. They are now shared.

| The story as typed through a cluster | Before | After |
| --- | --: | --: |
| Entries in stamps | 1,245,518 | 91,666 |
| Bytes to download | 3.46 MB | 1.66 MB |
| Heap for a copy | 18.9 MB | 11.0 MB |
| Reading the pages, shared | 327 ms | 89 ms |

`bench open --nodes 9`, quiet, three runs of each in turn:

| | 9b1b1ad | eced679 | Target |
| --- | --- | --- | --: |
| Alone, median of 10 | 546, 485, 467 ms | 159, 178, 169 ms | 500 ms |
| 600 at once, the last | 32.4, 29.0, 29.1 s | 13.5, 13.3, 13.7 s | 3 s |

We then guessed that the crowd was short of event loops, and went from 16 to 32. It hardly moved. The collector did: an open allocates 70 MB, and
we take the cost to be the first touch of fresh 4 KB pages, since ZGC's heap is shared memory, for which this kernel gives no huge pages. At bcab64d, 6 nodes, quiet, **one run each**:

| The laptops' collector | 600 at once, the last |
| --- | --: |
| ZGC | 13.0 s |
| Generational Shenandoah, huge pages | 11.7 s |
| ZGC, a minor collection at least each second | 8.5 s |
| **G1, huge pages** | **4.3 s** |

So `bench open` uses G1. Where keys are timed it cannot be used: under `quillhouse laptops` with 300 watchers it stopped them all for 26 to 137 ms every
few seconds (shared). That command and the other benchmarks use ZGC with the interval, and so open a crowd half as fast.

**The target of 3 s is missed** with all 600 in one process. What is left is flat and mostly cache misses: a fifth decoding, two fifths checking and filing
the edits, a third ordering. Reading pages straight into the history, with no `Edit` objects, would save about a quarter of the garbage and needs a second copy of R3's checks.
It was not built. Nor was sharing decoded pages among the laptops of one process, which would speed up only the benchmark.

We had also suspected that watchers repack the story as they compact their files. They do not appear in the profile of an open: pages count as packed already.

## Watching

With hundreds of copies in a process, each keystroke finds everything cold. Finding the author's last piece, lengthening it and adding up its position was 70% of the cost.

| Option | Why, or why not |
| --- | --- |
| Remember each author's last leaf | It skips the index, which was 11%. Not built. |
| **Keep open runs out of the tree** | Chosen: see `OpenRuns`. A keystroke that continues a run costs one pass over two short arrays. |

One thread, 170 copies of the big story, 150 typists, batches of five keys, a jump every 24 keys and a backspace every 14; both versions at once, shared, in four successive spells:
4.3, 4.6, 4.1 and 4.3 µs a key before, and **2.5, 2.6, 2.0 and 1.7 µs** after, with the same positions reported. A laptop that types reads its text at each key, which closes the runs,
so it gains less. The browser has one copy, which stays in the cache, and the twin does not do this.

`quillhouse laptops` built a JSON tree for each `changed` event and queued it under a lock. It now encodes the common fields once, and hands over a loop's lines together.
Offered 200,000 events a second on the shared machine, it printed 105,000 before all these changes and 169,000 after, side by side. We have no quiet figure.

## Merging, which is not solved

`bench reconnect --nodes 6`, quiet, bcab64d, one run:

| | Saved | Caught up | Others' saved p99 | Others' seen p99, worst |
| --- | --: | --: | --: | --: |
| One reporter | 127 ms | 691 ms | **149 ms** | **198**, 209 ms |
| 50 reporters | 3.7 s | **7.1 s** | **3.6 s** | **4.9**, **5.0 s** |

The bold figures miss their targets. With 50, the generator was itself 2.2 s late at p99: each of 200 laptops must place two million keys, on 32 cores that they share. One reporter's
merge is saved eight times faster than it need be, and the others pay for that burst. Pacing a long backlog by its number of edits is the next thing to try.
