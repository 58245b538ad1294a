# Waiting reads of huge stories ended a node

**Found by** a tester of [the fix for full stories](a-full-story-could-not-be-read.md), with three stories of 133 million letters.

**How it showed.** Ten callers asked one node for their texts, proofs, headlines and `?copy=local`, at random. It ran out of the
default heap within 25 s, in four runs of five. It did not in one run without `?copy=local`. The build before that fix was not tried.

**Cause.** One thread reads all long stories. A read that waited for it kept its story alive, uncounted, while the node evicted
that story and loaded the next. A `?copy=local` ahead of it then built a third.

**Fix.** A story of over 1/16 of the heap is counted as borrowed while its reads wait behind another story's (`WaitingReads`).
Without room for that, the read gets 503. A story that has the thread to itself is read as before. The node then lived through six runs of 30 s.

**Test.** `WaitingReadsTest` for the new class, and `QueuedReadsTest` for its use in `TextRenderer`. The runs on real nodes take minutes and are not in the suite.

**Cost.** More 503s while several such stories are read on one node at once. In those runs nearly all but `?copy=local` got one, as most did before.

**Later.** Any number of stories of under 1/16 of the heap could still wait uncounted, and 32 of them are twice the heap. That
was found by reading. Now they share one sixteenth, and the rest are counted (`WaitingReadsTest.soAreManySmallerOnes`).

**Left.** The story at the head of the line is still read uncounted if there is no room to count it, since a full story could
otherwise not be read. That has not been seen to end a node. `LongReadsTest.aStoryThatLeavesMemory…` is expected to fail.
