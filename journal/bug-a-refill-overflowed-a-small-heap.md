# Refilling big stories overflowed a small heap (partly open)

**How it showed.** While [a slow refill](bug-big-stories-slowed-a-refill.md) was studied, with heaps of 96 MB and 40
stories of 6 MB, nodes ended with `OutOfMemoryError` three times. Heap dumps of two showed different causes.

**First cause, fixed.** A download that changes its source takes no pages, so the node packs the story itself, a page at a time.
If the story had to leave memory meanwhile, all the rest was written as the snapshot's tail: one value of up to 5.6 MB.
Writing or reading that takes several times as much, which no budget counts. Now the story stays until it is packed.

**Test.** `RefillWithBigStoriesTest.aStoryThatMustLeaveMemoryIsNotWrittenAsOneValue`.

**Cost.** Such a story leaves memory later, by at least 8 ms for each page that is still to be packed. Not measured.

**Second cause, open.** A source died with a whole paste in memory as unsaved, as it is when read from a log. It also had
12 MB queued for peers and 17 MB of offers from them, and seemed to be indexing a story. The stories' budget counts neither
the queues nor the offers. This was seen once, before the refill was narrowed again. No fix was tried,
and no test shows it.
