# Refilling big stories overflowed a small heap

**How it showed.** While [a slow refill](big-stories-slowed-a-refill.md) was studied, with heaps of 96 MB and 40
stories of 6 MB, nodes ended with `OutOfMemoryError` three times. Heap dumps of two showed different causes.

**First cause, fixed.** A download that changes its source takes no pages, so the node packs the story itself, a page at a time.
If the story had to leave memory meanwhile, all the rest was written as the snapshot's tail: one value of up to 5.6 MB.
Writing or reading that takes several times as much, which no budget counts. Now the story stays until it is packed.

**Test.** `RefillWithBigStoriesTest.aStoryThatMustLeaveMemoryIsNotWrittenAsOneValue`.

**Cost.** Such a story leaves memory later, by at least 8 ms for each page that is still to be packed. Not measured.

**Second cause, fixed.** A source died with a whole paste in memory as unsaved, 12 MB queued for peers and 17 MB of offers
from them, and seemed to be indexing a story. That was seen once. With heaps of 68 MB, two nodes died in one run of
`FullMemoryTest`. Both dumps showed the indexer building a story's text, with 12 MB borrowed and up to 30 MB in use.

- A text was reckoned at 4 bytes a character in any script. But it was built as UTF-8 in a growing array, copied, and
  decoded through a scratch array. That allocated 22 bytes for each Chinese character, and 33 for an emoji. So, by
  arithmetic, reading a Chinese story of some 25 million characters could have ended a node with the default heap too.
  Now `LongText` joins short strings, in twice the size of the result. The loan is 4 bytes for each that the history
  stores, which also covers a history that has been evicted while it is read.
- No budget counted what is queued for other nodes, or offered by them and not yet in a story. Now loans of over 512 KB
  wait for that memory.

**Tests.** `TextSnapshotTest.aLongTextInAnyScriptIsReadInTheMemoryThatItAsksFor` and `MemoryInTransitTest`. With only
the first change, `FullMemoryTest` was run three times with heaps of 64 MB, on a machine with a load of 100. No node
died. Two runs passed, and one was stopped after five minutes.

**Cost.** A read or a PUT of a story beyond Latin-1 borrows two or three times as much as before, and so gets 503 sooner when
memory is short. So does a big one while megabytes wait for a peer. Neither was timed.

**What is left.** Another home's offers are never refused, so those that come after a loan are bounded only by their own
limits. Those are fixed numbers, chosen for the default heap. No budget counts laptops' unfinished edits, or the packed
pages that the indexer keeps while it waits, which are at most a 24th of the heap. We have seen no node die of these.
`MemoryInTransitTest` has an expected failure for the first two. Counting unfinished edits would let one reporter keep
everybody from the largest stories for ten minutes, and a home that refused another could not catch up.
