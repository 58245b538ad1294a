# One comment ended every list and search

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** A reporter saved one reply whose `thread` had 12 KB. Then none of 48 lists had a row, also after a restart.

**Cause.** The end of `thread` was taken for a user's name, and Lucene refuses a term of over 32,766 bytes. The indexer answered any failure by erasing the index, and then met the story again.

**Fix.** Three things, of which each would have been enough for the others' stories. A `thread` that is longer than any id names no comment. Every term that is made of what a laptop wrote is cut to Lucene's bound. A story that still cannot be indexed is left out, logged, counted in `index_left_out` and tried again, while its shard's answers say `partial`.
A purge also no longer waits for ever for an index that cannot be opened, and says so.

**Test.** `AddresseesTest.aReplyToAThreadThatCannotExistIsForNobody`, `StoryIndexTest.nothingThatALaptopWritesIsTooLongToIndex` and `IndexerTest.aStoryThatCannotBeReadIsReportedAndLeavesOutNoOther`.
