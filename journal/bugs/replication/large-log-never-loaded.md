# A story whose log needed over 5/8 of the heap did not load

**How it showed.** Simulated nodes with 8 MB of heap saved one delete of 15,000 ranges, and crashed.
The story then answered "not now" for good.

**Cause.** Unsaved edits count double, to leave room for saving them, and a load was held to that
count. And nothing kept a node from taking an edit with which the story would not load.

**Fix.** A story that is loaded alone counts its unsaved edits once, and may take 3/4 of the heap. A
node refuses, for now, an edit from a laptop or a guest that would take its story past 11/16.

**Tests.** `BigStoriesTest.aStoryWhoseLogTakesMostOfTheHeapLoadsAfterACrash` and
`anEditWithWhichItsStoryWouldNotLoadStaysOnTheLaptop`. They check the counts, not a real heap.

**Cost.** With a heap under about 256 MB, an edit of 300,000 pieces in a large story may wait on its
laptop until the heap is larger. With the default heap none does. Not measured.
`BigStoriesTest.aHugeEditIsSavedInTheEndThoughTheHeapIsSmall` shows the wait with 8 MB and 25,000 ranges,
and is expected to fail.

**What it relies on.** Homes must have the same heap, and it must not be made smaller. A home never
refuses another home, so three that each took the largest edit at once can still pass 3/4, if the heap is small.
`BigStoriesTest.aStoryLoadsThoughThreeHomesEachTookAHugeEditAtOnce` is expected to fail.
