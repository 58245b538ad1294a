# Keeping the text in order

A replica is a log of edits plus a B+ tree of runs in text order, and the Fugue tree itself is never
built. With a warm JVM that is 2 to 30 times as fast as the best published library on our cases, but
the libraries are timed cold, and cold against cold we are slower at replaying and loading.

The sizes here are from before [transactions](transactions.md), which took the big story past its
targets.

## The problem

A story of 2M typed characters is about 134,000 runs and deletes. A replica must turn positions into
ids and back, and place a remote run, in a time that depends neither on the story's size nor on how
many people typed into one gap. Published libraries scan the siblings of a tie; in earlier trials
the best took 17 s for 100,000 authors in one gap.

## The shape

**Two halves.** `History` is the log of edits, with no order. `TextOrder` is the order. A server
only relays and stores, so it keeps the first alone: 8.1 MB for the big story, and 611 bytes for a
story of 100 characters.

**No Fugue tree.** Pieces of runs sit in a B+ tree in the order of the text, sixteen bytes each. A
piece carries its depths in the Fugue tree (the numbers of right and of left edges above it), and
each branch of the B+ tree carries the least depths below it. The bounds of any subtree are then one
search. Nothing recurses on the Fugue tree, so 200,000 levels are harmless.

**No set of all siblings.** We planned a sorted set with an entry for every run. It turned out that
the same searches step from one sibling to the next, and that an author's own child never needs a
comparison. So a group of siblings gets a sorted set only once an insert has had to step over eight
siblings.

**No piece crosses a multiple of 256 steps.** So the index from an id to its leaf is a plain array
of short blocks, however often a paste is cut, and a piece fits in one `long`.

**Characters are indexed by step**, a byte each until their author types something wider. Deletes
leave holes in that array, about a tenth of it, and in return no piece needs an offset. Long rows of
holes have since been left out: see [cost](cost.md).

**The order is built lazily.** An edit with no listener goes only into the history, and the next
read places whole runs. Local typing and deleting remember the runs on both sides of the caret, and
so need no look at the tree.

## What we tried

All on one shared 32-core AMD EPYC virtual machine, busy with other builds and cluster runs. The
same case could vary threefold from one minute to the next, so small gains were compared side by
side.

| Try | Result |
| --- | --- |
| Loading by placing one span at a time (0a25951) | 100 to 195 ms for the order alone, with the whole load allowed about 100. |
| Sorting all children and walking the tree once (9559448) | 55 to 60 ms. Kept, for a backlog of a quarter of the story or more. It is a second way to the same answer, so the random tests mix both. |
| A `TreeSet` of ids for a long tie (0a25951, gone in 22a320f) | 941 ms for 100,000 authors in one gap: five pointers for each comparison. |
| Pages that carry 16 bytes of each name | 300 to 700 ms, by the machine's load; 207 at best. Pages of 32, 64 and 256 differed by less than the noise. |
| Reading a span when it is pushed, to overlap the wait (ffd938b) | No gain in loading (68.5 against 70.2 ms at best). Kept because the walk became simpler. |
| A cursor on the last piece rather than the last leaf (ffd938b), with a flatter trace | Replay 25.0 to 23.1 ms at best. |
| Backspacing without the tree (71244a8) | Replay 25.8 to 21.3 ms at best. We had expected half, since deletes were 56% of the profile. |
| Transparent huge pages | About a tenth on loading, within the noise. Not taken. |

Our main wrong guess was that instructions would matter. On the big cases the profile is flat, and
its peaks are single loads from memory. A first figure of 320 ms for loading also fell to about 175
with no change to the code, once the JVM stopped touching new heap; `bench text` fixes its heap for
that reason.

## The last misses

On the busy machine (load 43 to 96) four cases missed their targets, which are in the next table:
replay was 1.8 to 2 times as fast as the best library, the tally (150 typists at one position) 5.3
to 7.5 times, 100,000 authors at 304 to 700 ms, and scattered keys cost up to 4.9 times as much in a
story of 20M characters as in one of 200,000. Loading met its target in one run of three. These
tries were compared side by side, as the least thread CPU time of many runs.

| Try | Result |
| --- | --- |
| Deleting forward without the tree, and looking the typist up once a key (be70f39) | Replay 22.3 to 13.0 ms. Deletes had still been half of the profile, since only backspacing had a fast path. |
| Reading a known name and a three-byte key without the JDK's decoder (ca22d09), and a table of numbers in place of the map of authors (544df49) | Tally 23.5 to 18.9 ms before the three-byte part; 19.4 to 12.3 with it and with `PendingRuns` (eced679). |
| Leaves built with their spare room, and no sort before indexing (42fb008) | Nothing that we could see, for 0.5 MB. We had guessed that copying a leaf at its first edit was most of the cost at 20M. The cost is the cache misses on the way down the tree. |
| The leaf of each author's first step in a flat array (3733a76) | 100,000 authors: 283 and 291 ms to 218 and 242. |
| Copying short pieces as four longs when reading the text | 72 and 74 ms to 75 and 80 for loading. Dropped. |
| Transparent huge pages | Scattered keys at 20M, 83 to 58 ms, though not side by side. It is a setting and not the code, so the table is without it. |

Reading the module again found two faults that no case showed. Each new author made the next
`version` or `authorsOf` sort all authors again, and a node asks after each: 30,000 did not finish
in 55 s, and now take 1.1 s (264a4c8). And a held keystroke whose stamp named sixteen unknown
authors with long names kept about fifteen times what it was charged, by our count of its objects
(38a961e).

## Where it stands

`CORES=0-7 ./quillhouse bench text --traces DIR --yardstick trials/rivals/crdt` on an otherwise idle
32-core AMD EPYC virtual machine. Times are warm medians of nine in ms, with the best library ([the
harness](../../trials/rivals)) of the same invocation in brackets. "One by one" and the tally report
every edit by position before taking the next, so the lazy order does not help them. A target such
as "4x" means four times as fast as that library. "Before" is one invocation at 584f093; A, B and C
are three at 264a4c8.

| Case | Before | A | B | C | Worst run | Cold | Target |
| --- | --: | --: | --: | --: | --: | --: | --- |
| Replay automerge-paper | 30.0 (109) | 16.9 (94) | 23.0 (136) | 18.9 (93) | 27 | 179-224 | 4x: met, 4.9x to 5.9x |
| 40,000 offline edits, one batch | 11.6 (96) | 11.5 (113) | 11.3 (101) | 15.3 (118) | 17 | 101-147 | 5x: met, 7.7x to 9.8x |
| The same, one by one | 21.9 (561) | 17.4 (545) | 21.0 (610) | 17.3 (575) | 31 | 151-215 | 10x: met, 29x to 33x |
| The big story into the reporter's | 80 (522) | 81 (550) | 82 (659) | 78 (562) | 113 | 354-445 | 3x: met, 6.8x to 8.0x |
| Load the big story | 82 (170) | 81 (166) | 82 (188) | 84 (179) | 95 | 407-468 | 2x: just met, 2.0x to 2.3x |
| Tally, each batch standing alone | 29.0 (206) | 17.3 (203) | 17.2 (232) | 16.7 (217) | 29 | 226-266 | 10x: met, 11.8x to 13.5x |
| Tally, on one stream | 23.8 | 14.6 | 15.0 | 16.4 | 37 | 210-215 | 10x: met |
| 10,000 authors in one gap | 13.2 (512) | 17.5 (498) | 18.2 (587) | 16.1 (574) | 30 | 195-249 | |
| 100,000 authors in one gap | 201 | 204 | 201 | 206 | 306 | 586-746 | 200: **missed** |
| 100,000 edits reversed | 66 (1,544) | 68 (1,458) | 57 (1,699) | 62 (1,628) | 105 | 371-398 | 200: met |
| An edit at 20M against 200,000, in bursts | 1.5x | 1.1x | 0.9x | 1.7x | 2.4x | | 3x: met |
| The same, every key in a new place | 2.1x | 2.0x | 1.9x | 2.0x | 2.8x | | 3x: met |
| Size on the wire, kB | 1,483 (1,757) | 1,483 | 1,483 | 1,483 | | | 1,500: met |
| Size in memory, MB | 12.0 (36) | 12.5 | 12.5 | 12.5 | | | 16: met |

Then came 3733a76, and two more invocations. A third was cut off after 165 s (the others took 136
and 139) while the host was short of CPU, and left no figures.

| Case | D | E | Worst run | Target |
| --- | --: | --: | --: | --- |
| Replay automerge-paper | 16.3 (106) | 17.1 (92) | 24 | met, 6.5x and 5.4x |
| 40,000 offline edits, one batch | 10.3 (92) | 10.6 (109) | 15 | met |
| The same, one by one | 17.6 (568) | 17.7 (596) | 18 | met |
| The big story into the reporter's | 77 (560) | 78 (593) | 90 | met |
| Load the big story | 81.9 (163) | 81.2 (170) | 84 | **missed in D**, 1.99x; 2.1x in E |
| Tally, each batch standing alone | 16.7 (183) | 17.8 (205) | 19 | met, 11.0x and 11.5x |
| 100,000 authors in one gap | 181 | 171 | 233 | met |
| 100,000 edits reversed | 62 | 61 | 75 | met |
| An edit at 20M: in bursts; scattered | 1.7x; 2.1x | 1.3x; 2.2x | 2.7x | met |

Loading has no margin. Neither it nor the scattered keys were made faster by a change of code; their
gain came from the idle machine. The libraries are timed cold, each in a new process, and four at a
time on two cores each; our targets are for warm. Cold against cold we are slower than the best
library on replay and loading, and about level on the tally and on one batch. The row for one stream
was added after the tally had missed; it is what a laptop's connection carries.

Reading a page [without objects](opening.md) then took loading from 81.4 to 68.5 ms (6c7cd52 and
3a0c281, one invocation each on a quiet machine). The library was not run again; against its 163 to
188 ms above, that is 2.4 times or more.

## Can the tests fail?

Seven bugs were planted, one at a time: joining a delete to a later target, keeping stale ties after
a walk, a depth off by one in the walk, signed comparison of names, not lowering a branch's depths,
taking an old burst for the latest, and trusting the remembered run after a remote edit. The random
tests caught each within 60 seeds.

The tests missed a real bug for as long as the tree had remembered its last position
([bugs.md](../bugs/earlier.md)). It took leaves that had been split out of order, and a remote delete of a
whole piece between two look-ups by position. A test with 20,000 scattered keys meets it at the
4,343rd.

## The tree in flat arrays

With many copies in a process, a scattered edit is all cache misses, and a copy was about 22,000
objects for the collector to trace. Now leaves, branches and the index lie in a few large arrays
(`TreeNodes`, 4c09883). Leaves and branches have one layout, so one piece of code splits both.

Eight threads, each with 8 to 16 copies of the big story under ZGC, took 108,000 reporters' edits in
slices of 128 and reported every position. The machine was shared, so each pair ran one after the
other. CPU for an edit, in µs:

| Try | Before | After |
| --- | --- | --- |
| Arrays in place of objects | 3.9, 4.4 | 2.9, 3.3 |
| Fetching a slice's leaves together (1c56edc) | 2.9, 2.3, 3.6, 3.2, 3.2 | 2.4, 2.2, 2.8, 2.8, **3.4** |

The second gave about a tenth, where we had expected far more, [as we had once before](backlogs.md).
It stays this time, because fifty reporters are within about a tenth of their target.

A copy that is hot in the cache gains nothing, and may lose a tenth. Side by side, old against new,
the least of many runs: the tally 14.0 and 13.5 ms against 13.4 and 13.9, replay 18.8 and 25.6
against 20.8 and 27.3, and 100,000 authors 256 and 345 against 256 and 261. One `bench text` of
each, on that busy machine, had "one by one" at 19 against 29 ms and the tally at 31 against 40;
both missed the 200 ms for 100,000 authors. The libraries were not run again. A story that was
received live takes 13.4 MB where it took 12.3, since a leaf now has a fixed size.
