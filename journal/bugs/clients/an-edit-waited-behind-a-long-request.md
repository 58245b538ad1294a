# An edit waited for the disk behind a long request

An independent tester found it on real nodes. `kill -9` lost edits that had been answered 400 ms before.

## The cause

The write was queued on the laptop's thread, behind whatever that did next.

## The fix

`StoryFile` hands the user's edits to the disk's threads before it returns. Edits made in one turn now have a frame each, and still share an fsync.

## The test

`LaptopPoolTest.anEditReachesTheDiskThough…`, which holds the thread until the bytes are there.
