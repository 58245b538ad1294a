# A large story might never load again

A story that has had to wait for memory is now let in beyond the big stories' share, once the others
take no more than an eighth of the heap. Its saved edits must still fit in that share.

**How it showed.** A reviewer suspected it from reading, and a unit test confirmed it. A story that
was in memory before a crash was refused for good afterwards, and its readers waited for ever.

**The causes.**

- A log is read as unsaved edits, at several times their saved size. Big stories got at most 3/8 of
  the heap, however empty it was. One delete of 300,000 ranges counts as 120 MB until it is saved.
- A read that gave up asked for a quarter more the next time. For a story above 3/10 of the heap that
  could be more than 3/8, though stories may grow to 11/32.

**The fix.** `HeapBudget.tryResizeAlone`, and the next request is capped at what can be given.

**The tests.** `HeapReservationTest.aStoryWhoseLogTakesMoreThanItsShareIsLoadedOnceItIsAlone` and
`aStoryThatNearlyFillsItsShareDoesNotAskForMoreThanThatAfterWaiting`. `BigStoriesTest` crashes
simulated nodes with such a log.

**The cost.** Until its log is saved, such a story may take most of the heap. Above half, the node
tells other writers to try again. Not measured.

**Later.** [A larger log still did not load](large-log-never-loaded.md).
