# A long past kept a short story from being read

**How it showed.** A tester of [the fix for small heaps](a-refill-overflowed-a-small-heap.md) pasted and deleted 43 million
characters of English with curly quotes, on real nodes with the default heap, and then typed 21. All was saved. Every read and
proof then got 503 on every node, for good. Before that fix the story could be read and signed off.

**Cause.** A read borrowed four times what the history stores, deleted characters included. Beside the story itself,
that never fitted from about 38 million characters beyond Latin-1. It had been 64 million, and 77 million for ASCII.

**Fix.** A loan of over 16 MB is reckoned again, for the history and the characters that are visible. A sign-off may be of an
earlier version, and so borrows for the length of its words. The indexer's loan follows the same rule.

**Test.** `LongPastTest.oneThatIsMostlyDeletedIsReadAndSignedOff`, and one in `TextSnapshotTest`.

**Cost.** One more pass over the spans of such a story for each read, which was not timed. That pass takes a bit for each
character before anything is borrowed, on one thread at a time.

**Since replaced.** That fix left a story of that size unreadable if it was mostly visible (`oneThatIsAllVisibleCanBeRead`).
A [later one](../quotas/a-full-story-could-not-be-read.md) took its place, and reads both.
An HTTP PUT still borrows for the whole history, so it gets 413 from about 24 million such characters, and `put` must be used.
