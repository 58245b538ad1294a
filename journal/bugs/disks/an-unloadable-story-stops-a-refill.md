# A story that no node could load kept its shard from being refilled

**Found by** a tester of the operator's tools, on real nodes.

**How it shows.** A reporter pasted 57 MB into a story, and the nodes were restarted with 128 MB of heap. `archive` worked. But a replaced
disk was then never refilled for that shard, and `cluster recover` did not end. With one more home down, the shard's other stories got 503.
Nothing is lost. `status` fails, but names neither the story nor the heap.

**Cause.** `RepairQueue` copies a story only by loading it, and one story that fails keeps its shard from being complete.

**Fix.** [Every story is now copied as bytes](../../decisions/catching-up-by-bytes.md), a large one in several ranges. If a laptop keeps an empty copy of it in memory on the new disk's node, that is dropped after 5 s.
We had rejected calling the shard complete without the story, which would leave it on two disks in silence.

**Test.** `BigStoriesTest.aStoryThatNoNodeCanLoadKeepsNoDiskFromBeingRefilled` was an expected failure, and passes. `aStoryThatNoNodeCanLoadIsCopiedThough…` adds the laptop.

## After a restart

The same cause also stops a shard with no lost disk. If all three homes restart with too small a heap while one lacks a paste, each must catch up with both others, and cannot without loading the story.
In the simulator none of the three was in sync after 30 s, and with equal disks at least two were. `archive` reads only homes that are in sync, so it cannot help.
[A test of real nodes met it by chance](../wire-scripts-and-backups/archive-gave-up-on-busy-homes.md). The same fix closed this, and `UnloadableAfterRestartTest` now demands all three homes.

## What is left

Such a story must still be loaded if it has a quarantine or a rival, or if it has a log and the three digests cannot be compared, as for a newcomer while another of the two homes that stay is down.
