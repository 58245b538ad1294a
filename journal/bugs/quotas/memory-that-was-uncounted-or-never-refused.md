# Some memory was uncounted, or never refused

An audit found it by reading [what the one budget had left](../../decisions/heap-budget.md#what-is-left). We ended no real node with it.

## The cause

- Only unfinished pastes waited for the total. Edits that fit in one offer took memory that was lent, whether they came from a laptop, another home or a stream.
- The disk's queue could grow to 48 MB, and take twice that, however full the heap was.
- A reader's snapshot kept the arrays that its story had outgrown.
- The revocations and archived stories counted as part of a constant.

## The fix

- Past 13/16 of the heap, a node with memory on loan takes only typing, from anybody. A loan comes back by itself, so homes cannot wait for each other.
- Past 3/4, a disk is behind once 512 KB waits for it.
- Outgrown arrays are a loan, counted each second.
- The orders have an account. The feed's cache was a loan already.

With nothing on loan, a home still takes all of another home's edits, since three that refused each other would never save. The sender's own limits bound those.
What is queued for other nodes lies outside the heap, and a connection is dropped if there is no room for it.
A read that waits for its thread can also keep an old array of stamps uncounted.

## The test

`MemoryInTransitTest.soDoManySmallPastes` and `aSlowDisksQueue…`, `DroppedStoriesTest.soAreTheArrays…` and `LiveHeapTest.theRecordOfArchivedStories…`.
