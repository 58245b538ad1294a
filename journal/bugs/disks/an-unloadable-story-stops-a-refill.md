# A story that no node can load keeps its shard from being refilled (open)

**Found by** a tester of the operator's tools, on real nodes.

**How it shows.** A reporter pasted 57 MB into a story, and the nodes were restarted with 128 MB of heap. `archive` worked. But a replaced
disk was then never refilled for that shard, and `cluster recover` did not end. With one more home down, the shard's other stories got 503.
Nothing is lost. `status` fails, but names neither the story nor the heap.

**Cause.** `RepairQueue` copies a story only by loading it, and one story that fails keeps its shard from being complete.

**Fix.** None has been tried. Calling the shard complete without the story would leave it on two disks in silence. Copying its entries
unread needs a second way to copy, with its own rules for unsaved edits and disputes. A larger heap ends the stall.

**Test.** `BigStoriesTest.aStoryThatNoNodeCanLoadKeepsNoDiskFromBeingRefilled` is expected to fail. `norDoesOneThatTheyCan` is its control.

## After a restart

The same cause also stops a shard with no lost disk. If all three homes restart with too small a heap while one lacks a paste, each must catch up with both others, and cannot without loading the story.
In the simulator none of the three was in sync after 30 s, and with equal disks at least two were. `archive` reads only homes that are in sync, so it cannot help.
[A test of real nodes met it by chance](../wire-scripts-and-backups/archive-gave-up-on-busy-homes.md). `UnloadableAfterRestartTest` has the expected failure and its control.
