# A story within its limit could not be downloaded

**Found by** a tester, who had one reporter paste and delete a million characters 103 times, and then replaced a disk.

**How it showed.** The new disk never got the story, so its shard was never complete. When a rack then went down,
other people's stories in that shard gave 503. No move of the shard could have ended either.

**Cause.** A download asks at its start for two bytes for each of the story's weight. Plain text takes little over
one, and `bytes_per_story` goes by what it takes. So from a weight of 3/16 of the heap on, the download asked for
more than the 3/8 that one story can be given, and waited for ever.

**Fix.** A weight is only a hint, and the limit is a fact: a story that was admitted fits in 3/8 of the heap. So a
download asks for no more than that. If what has arrived is already larger, it stops. A request that waits also
shrinks as the story's unsaved edits are saved, since it could otherwise be left above what can be given.

**Test.** `HeapReservationTest.theLargestStoryThatIsAdmittedGetsRoomForItsDownload`, and `FullStoryTest` on real nodes.

**Cost.** A node whose heap is too small for a story now downloads 3/8 of its heap before it stops. It used to stop at once.
