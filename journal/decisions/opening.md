# What a laptop costs: opening the big story, and watching it

A laptop puts a first download in order once, at its end, and keeps runs that are still being typed
out of its tree. Opening the big story fell from about 500 ms to under 200, but 600 laptops opening
it at once in one process **miss the target of 3 s**, probably because of how fast the heap can
grow.

## The problem

The desk opens the big story 1,350 times, and then applies 900,000 keystrokes a second to those
copies. *Quiet* figures are from a 32-core machine that ran only the nodes and laptops of the
benchmark. *Shared* figures are CPU time on one at a load average of 90 to 240, and compare only
with each other.

## Opening

`bench text` loaded the story in under 100 ms, yet an open cost a laptop 680 to 710 ms (shared). A
flight recording showed three causes.

- **Ordering it chunk by chunk**, 37%. We had done that so that no step was long. But placing spans
  one at a time costs several times one `TreeWalk` of everything. A first download, which nobody can
  read yet, is now ordered once, at its end. The price is one step of about 45 ms (shared) on the
  laptop's thread.
- **Stamps**, over 30%. The story had only been measured as typed on one replica, where a stamp
  names one burst. Typed by 150 laptops at once, the frontier never fits in 16 entries, and a laptop
  stamped every burst to name 16 more. Now it does not stamp again until another burst has come, and
  a frontier that cannot be told exactly gets 4 entries. After such a crowd, more bursts count as
  concurrent than were; with up to 16 nothing changes.
- **Comparing authors by name**, 8%, since each page made its own objects. They are now shared.

| The story as typed through a cluster | Before | After |
| --- | --: | --: |
| Entries in stamps | 1,245,518 | 91,666 |
| Bytes to download | 3.46 MB | 1.66 MB |
| Heap for a copy | 18.9 MB | 11.0 MB |
| Reading the pages, shared | 327 ms | 89 ms |

`bench open --nodes 9`, quiet, three runs of each in turn:

| | Before (9b1b1ad) | After (eced679) | Target |
| --- | --- | --- | --: |
| Alone, median of 10 | 546, 485, 467 ms | 159, 178, 169 ms | 500 ms |
| 600 at once, the last | 32.4, 29.0, 29.1 s | 13.5, 13.3, 13.7 s | 3 s |

We then guessed that the 600 laptops were short of event loops, and went from 16 to 32. That hardly
helped, but changing the garbage collector did: an open allocates 70 MB, and we take the cost to be
the first touch of fresh 4 KB pages, since ZGC's heap is shared memory, for which this kernel gives
no huge pages. At bcab64d, 6 nodes, quiet, **one run each**:

| The laptops' collector | 600 at once, the last |
| --- | --: |
| ZGC | 13.0 s |
| Generational Shenandoah, huge pages | 11.7 s |
| ZGC, a minor collection at least each second | 8.5 s |
| **G1, huge pages** | **4.3 s** |

So `bench open` uses G1. Where keys are timed it cannot be used: under `quillhouse laptops` with 300
watchers it stopped them all for 26 to 137 ms every few seconds (shared). That command and the other
benchmarks use ZGC with the interval, and so open 600 laptops half as fast.

The remaining profile was flat: a fifth decoding, two fifths checking and filing the edits, a third
ordering. So a page's plain edits now go from its bytes into the logs with no objects
(`PageLoader`), the logs are sized from what the node says is coming, and the index is built without
sorting (a1bb372). Reading and ordering allocate 34 MB where they did 80. A copy keeps what it did.

Three runs of each in turn, 6 nodes, on a machine with nothing else to do. `quillhouse laptops` was
driven by a script that is not kept, with every laptop watching.

| | Before (6c7cd52) | After (3a0c281) |
| --- | --- | --- |
| `bench open`: alone, ms | 183, 280, 231 | 163, 191, 151 |
| `bench open`: 600 at once, s | 6.5, 6.8, 7.1 | 5.2, 5.7, 4.6 |
| `laptops`: 600 at once, s | 10.0, 10.6, 9.8 | 8.4, 8.0, 8.4 |
| Its CPU, s | 170, 152, 155 | 122, 112, 115 |
| A `digest` of each, s | 2.4, 2.3, 2.2 | 0.7, 0.6, 0.7 |
| Memory after that, GB | 16.5, 16.5, 16.4 | 13.0, 12.3, 13.3 |
| Then 675 keys a second: seen p99 in the first 5 s, ms | 281, 129, 143 | 129, 177, 143 |
| In the next 5 s | 16, 20, 17 | 19, 22, 16 |
| 150 laptops type the big story, s (once) | 13.3 | 10.5 |
| An unwatched reporter is saved and equal, ms (once) | 446 | 162 |

**The target of 3 s is missed** with all 600 in one process. We had expected half the time from less
than half the garbage, and got three quarters: the cost is cache misses and new memory, not objects.
`laptops` keeps only 14 cores busy, and we suspect that ZGC's 12 GB of shared memory is mapped one
piece at a time. Yet the other collectors lost again, once each at a load average of 30 to 60: 600
watchers saw keys at a p99 of 22 ms under ZGC, 137 and 201 under two settings of G1, which paused
for up to 130 ms, and 189 and 350 under Shenandoah, and those took 18 GB against 11. Applying
sixteen pages at a time gained about a tenth in a noisy trial, and was not built. Nor was sharing
decoded pages among the laptops of one process, which would speed up only the benchmark.

We had also suspected that watchers repack the story as they compact their files. They do not appear
in the profile of an open: pages count as packed already.

## Watching

With hundreds of copies in a process, each keystroke finds everything cold. Finding the author's
last piece, lengthening it and adding up its position was 70% of the cost.

| Option | Why, or why not |
| --- | --- |
| Remember each author's last leaf | It skips the index, which was 11%. Not built. |
| **Keep open runs out of the tree** | Chosen: see `PendingRuns`. A keystroke that continues a run costs one pass over two short arrays. |

One thread, 170 copies of the big story, 150 typists, batches of five keys, a jump every 24 keys and
a backspace every 14; both versions at once, shared, in four successive spells: 4.3, 4.6, 4.1 and
4.3 µs a key before, and **2.5, 2.6, 2.0 and 1.7 µs** after, with the same positions reported. A
laptop that types reads its text at each key, which closes the runs, so it gains less. The browser
has one copy, which stays in the cache, and the TypeScript replica does not do this.

`quillhouse laptops` built a JSON tree for each `changed` event and queued it under a lock. It now
encodes the common fields once, and hands over a loop's lines together. Offered 200,000 events a
second on the shared machine, it printed 105,000 before all these changes and 169,000 after, side by
side. We have no quiet figure.

Merging has [its own entry](backlogs.md).

## The collector is the limit

Deletes now skip the objects too, a stamp's Lamport time is found without a long search, and the
[tree is a few arrays](data-structure.md) (d0b66e5). Reading the pages allocates 17 MB where it did
23, and took 78 ms of CPU against 107 with eight threads at it (shared). Ordering is no quicker: 113
against 105.

That did little for `quillhouse laptops`. ZGC's heap is a file in memory, which it lengthens with
`fallocate`, under that file's lock. In one profile an eighth of all the time was threads spinning
for such a lock. We infer that the heap grows at one thread's speed, about 2 GB a second here,
however many cores wait; and 600 copies are 7 GB before any garbage. On 32 cores with 6 nodes, in a
new JVM each time:

| The laptops' collector | 600 at once, s | Resident, GB | Why not |
| --- | --- | --- | --- |
| **ZGC** | 6.8, 7.7 | 10.7, 11.1 | |
| ZGC, compiling with less inlining | 6.7 | 10.9 | No gain |
| ZGC, five minor collections a second | 6.4 | 9.2 | Little gain, which every keystroke would pay for |
| Shenandoah, huge pages, two settings | 5.3, 5.7 | 17 | Little gain |
| G1, huge pages, six settings | 3.7 to 4.8 | 15 to 21 | Under 0.6 of the desk it stopped all laptops for 15 to 35 ms at a time, and up to 106 |
| Parallel, huge pages | 4.0 | 13 | It stops them too |

So that command keeps ZGC and **misses the target by more than twice**. Somebody who times no keys
can set `QUILLHOUSE_JAVA_OPTS="-XX:+UseG1GC -XX:+UseTransparentHugePages"`. What is left to try is
to keep the tree's arrays outside the heap. Putting the order off until the first key would shorten
the figure and not the wait, so it was not done.

## Touching the heap first

The other benchmarks gained by it, so we tried it in `bench open` (d43896c1, since removed). With 9
nodes and all laptops on one machine of 32 cores, the last of 600 took 8.5, 4.0 and 4.0 s in three
runs of one JVM. Without it, on another such machine, it took 6.5 and 3.8 s. So the first run is not
slow for want of memory. An open alone takes 114 to 136 ms, and 600 of those are 2.1 to 2.6 s of
all 32 cores before the nodes or the collector get any.
