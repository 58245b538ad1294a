# Opening a story again removed its watcher

**How it showed.** Found by reading. The first caller heard of no more changes.

**Cause.** A story had one watcher, which each `open` set.

**Fix.** `Watchers` has all that were given, until the story is closed. `quillhouse laptops` still
prints each change once.

**Test.** `LaptopPoolTest.openingAStoryAgainLeavesItsWatcherInPlace`.

**Cost.** None.
