# Reads with `?copy=local` kept uncounted copies of a story

**Found by** a tester of the node's memory, by reading, and then staged in the simulator.

**How it showed.** Each such read of a closed story takes its own copy of the packed edits from the disk. Nothing counted that until
the read had its turn on the one thread for long stories. One admin can have 16 waiting, and 16 of 35 MB are more than the heap.

**Fix.** The copy is borrowed from the heap's budget as it is read, and while it waits. Without room, the read gets 503.

**Test.** `QueuedReadsTest.copiesFromTheDiskAreCounted…`.

**Cost.** Some of many such reads at once get 503. One alone needs no more room than before.
