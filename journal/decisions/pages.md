# A snapshot is a list of pages

A story's snapshot is a list of immutable pages of about 64K characters each, which are the same
bytes on disk and on the network. No snapshot or download then takes more than about 5 ms of a
node's thread at a time, and the price is 16% more bytes, which **misses the size target**.

## The problem

A node has one thread for all its keystrokes. Packing the big story as one snapshot takes 280 ms of
it, and that snapshot is stale a keystroke later. Yet the node needs one for its disk every few
thousand edits, 600 people may ask for the story at once, and a reporter on a train needs 14 s to
download it on a line that drops each minute.

| Option | Why, or why not |
| --- | --- |
| One snapshot, made on the node's thread | Every typist waits 280 ms, and ten times that in a story of 20M characters. Not built. |
| One snapshot, made on another thread | It needs a copy of the history or locks on it, rewrites the whole story each time, and a broken download starts again. Not built. |
| Pack what each reader lacks, for it alone | 600 readers cost 600 snapshots. It is kept for the last few edits of a catch-up. |
| **Pages that never change, and a short tail** | Chosen. |

Saved edits never change, so a page, once packed, is right for ever. It is written once, and the
same bytes go from disk to the wire and on to the laptop's disk. A home that is being refilled keeps
the pages that it is sent. Each page applies after those before it, so a reader's version says where
to resume, on any node, even one that cut its pages elsewhere. See `SnapshotPages` and `CatchUp`.

## How large

The price is bytes: each page spells out its 150 authors, and starts deflate afresh. The story below
is the one that `bench open` types through a cluster. Times are one thread's CPU, from one run on a
machine at a load average of 100, so they are high and rough.

| Weight of a page | Pages | Bytes | Against one batch | Packing a page | A page at 1 Mbit/s |
| --: | --: | --: | --: | --: | --: |
| 16K | 256 | 2,127,023 | +50% | 1.8 ms | 0.07 s |
| 32K | 128 | 1,838,566 | +29% | 2.0 ms | 0.11 s |
| **64K** | 64 | 1,652,961 | +16% | 4.9 ms | 0.21 s |
| 128K | 32 | 1,541,868 | +9% | 9.7 ms | 0.39 s |
| 256K | 16 | 1,479,621 | +4% | 19.8 ms | 0.74 s |
| 512K | 8 | 1,448,941 | +2% | 35.5 ms | 1.45 s |
| One batch | 1 | 1,420,042 | | 279.6 ms | 11.4 s |

The last column is worked out from the bytes. Reading all the pages back took 59 to 88 ms, with no
trend that this machine could show.

Packing a page is time in which no keystroke moves, and so is applying one on a laptop. A keystroke
has 20 ms in all, so 64K stays: 128K would save 7% of a download and take half of that budget. So
**the big story is 1.65 MB on the wire, where the target of 1.5 MB is met only by the single
batch.** The story that `bench text` generates on one replica is 1.50 MB as a batch and 1.75 MB as
pages.

Larger pages for old history, repacked off the node's thread, would win back most of the 16%. They
were not built: pages would then change, and the disk would be written twice.
