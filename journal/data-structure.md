# Keeping the text in order

## The problem

A story of 2M typed characters is about 134,000 runs and deletes. A replica must turn positions into
ids and back, and place a remote run, in a time that depends neither on the story's size nor on how many
people typed into one gap. Published libraries scan the siblings of a tie; in earlier trials the best
took 17 s for 100,000 authors in one gap.

## The shape

**Two halves.** `History` is the log of edits, with no order. `TextOrder` is the order. A server only
relays and stores, so it keeps the first alone: 8.1 MB for the big story, and 611 bytes for a story of
100 characters.

**No Fugue tree.** Pieces of runs sit in a B+ tree in the order of the text, sixteen bytes each. A piece
carries the number of right and left edges above it, and each branch the least of both. The bounds of
any subtree are then one search. Nothing recurses on the Fugue tree, so 200,000 levels are harmless.

**No set of all siblings.** We planned a sorted set with an entry for every run. It turned out that the
same searches step from one sibling to the next, and that an author's own child never needs a
comparison. So only a tie of four or more gets a set, when it is first met.

**Pieces stop at multiples of 256 steps.** That makes the index from id to leaf a plain array of short
blocks, however often a paste is cut, and packs a piece in one `long`.

**Characters are indexed by step**, a byte each until their author types something wider. Deletes leave
holes in that array, about a tenth of it, and in return no piece needs an offset.

**The order lags.** An edit with no listener goes only into the history, and the next read places whole
runs. Local typing and backspacing remember the run left of the caret, and do not read.

## What we tried

All on one shared 32-core AMD EPYC virtual machine, busy with other builds and cluster runs. The same
case could vary threefold from one minute to the next, so small gains were compared side by side.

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

Our main wrong guess was that instructions would matter. On the big cases the profile is flat, and its
peaks are single loads from memory. A first figure of 320 ms for loading also fell to about 175 with no
change to the code, once the JVM stopped touching new heap; `bench text` fixes its heap for that reason.

## Where it stands

`./quillhouse bench text --traces DIR --yardstick DIR`, warm medians of nine in ms, with the best peer
of the same invocation in brackets. Peers run first, each in a new process, so they are cold and the
load can differ between the two halves of a run. "One by one" reports every edit by position before
taking the next, so the lagging order does not help it. Only run C has every change above.

| Case | A (load 76) | B (load 43) | C (load 96) | C, cold | Target |
| --- | --: | --: | --: | --: | --- |
| Replay automerge-paper | 61 (110) | 24.5 (48) | 47 (84) | 430 | 4x: **missed**, about 2x |
| 40,000 offline edits, one batch | 42 (214) | 9.0 (87) | 18 (158) | 186 | 5x: met |
| The same, one by one | 42 (1,680) | 18 (375) | 40 (783) | 456 | 10x: met |
| The big story into the reporter's | 174 (1,420) | 67 (524) | 94 (646) | 767 | 3x: met |
| Load the big story | 135 (228) | 63 (118) | 71 (183) | 901 | 2x: **met in one run of three** |
| Tally, each batch standing alone | 55 (415) | 30 (190) | 47 (252) | 474 | 10x: **missed** |
| Tally, on one stream | | | 22 (252) | 462 | 10x: met |
| 10,000 authors in one gap | 24 (615) | 11 (312) | 24 (385) | 296 | |
| 100,000 authors in one gap | 700 | 304 | 356 | 987 | 200: **missed** |
| 100,000 edits reversed | 145 (2,448) | 69 (1,291) | 116 (2,070) | 460 | 200: met |
| An edit at 20M against 200,000, in bursts | 1.7x | 3.0x | 1.7x | | 3x: met |
| The same, every key in a new place | 2.5x | 4.9x | 3.3x | | 3x: **missed** |
| Size on the wire, kB | 1,483 (1,757) | the same | the same | | 1,500: met |
| Size in memory, MB | 12.0 (36) | the same | the same | | 16: met |

The row for one stream was added after the tally had missed. It is what a laptop's connection carries;
the other row spends half its time decoding and looking up a name with every key. Cold, in a new JVM, we
are slower than the peers on replay, loading and the tally.

## Can the tests fail?

Seven bugs were planted, one at a time: joining a delete to a later target, keeping stale ties after a
walk, a depth off by one in the walk, signed comparison of names, not lowering a branch's depths, taking
an old burst for the latest, and trusting the remembered run after a remote edit. The random tests caught
each within 60 seeds.
