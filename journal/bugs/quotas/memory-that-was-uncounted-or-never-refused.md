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

## A second reading

The owner of the replication rules asked whether refusing a peer can lose an edit, acknowledge one falsely or stall for good, and found no such case.

- The refusal comes before anything is applied, so there is no vote. The sender keeps the edits, and offers again at each tick whatever lacks that vote.
- A small part that follows a refused one is held or dropped, as after any gap.
- A parked stream is ignored whole, and opened again from the story's version. Reports still count, so a read waits.
- Past 13/16 nothing new is lent, so the loans only end. But not all end at once. A PUT keeps its loan while its own edit waits, until it gives up.
  A long answer keeps its loan for as long as its reader goes on reading. Large edits wait meanwhile, and so do that node's readers of a parked story.

The simulator's faults lend no memory, so no seed had been staged to meet the rule. In a patched copy, each fault also put up to two nodes in that state for a while.

| What counts as typing | Seeds | Peers' offers refused | Streams parked | Seeds that failed |
| --- | --- | --: | --: | --: |
| As shipped | 96001000 to 96001299 | 294 | 239 | 0 |
| Only a weight of 40, or 250 bytes of a stream | 96000000 to 96000599 | 22,716 | 8,802 | 0 |

[The patch](forced-loans.patch.txt) is not applied, since it makes every seed another run.

## The test

`MemoryInTransitTest.soDoManySmallPastes` and `aSlowDisksQueue…`, `DroppedStoriesTest.soAreTheArrays…` and `LiveHeapTest.theRecordOfArchivedStories…`.
