# With many delayed items, the feed withheld kills from healthy shards

**How it showed.** A tester killed two homes of a shard while a customer was 15 s behind. Its polls said `more: false` and
`delayed: 31`, and lacked up to 61 sign-offs. Among them were kills of other shards' stories. All came after the heal.

**Cause.** A cursor names each delayed item, in at most 1,400 bytes. When those were full it stopped.

**Fix.** It goes on, counts the rest, and notes where it passed the first of them. When an item that it names can be read
again, it goes back to there.

**Test.** `FeedTest.aCursorThatCanCarryNoMoreDelayedItemsCountsThemAndListsTheOthers`.

**Cost.** After such an outage a customer gets the items since its start again, before any newer ones. A cursor can have
about 45 more bytes, and may go back to a little before the place where it began. With two shards down, the counted items of one can wait for the other.
