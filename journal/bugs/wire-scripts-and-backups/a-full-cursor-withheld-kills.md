# With many delayed items, the feed withheld kills from healthy shards

**How it showed.** A tester killed two homes of a shard while a customer was 15 s behind. Its polls said `more: false` and
`delayed: 31`, and lacked up to 61 sign-offs. Among them were kills of other shards' stories. All came after the heal.

**Cause.** A cursor names each delayed item, in at most 1,400 bytes. When those were full it stopped.

**Fix.** It goes on, counts the rest, and notes where it passed the first of them. When an item that it names can be read
again, it goes back to there.

**Test.** `FeedTest.aCursorThatCanCarryNoMoreDelayedItemsCountsThemAndListsTheOthers`.

**Cost.** After such an outage a customer gets the items since its start again, before any newer ones. A cursor can have
about 45 more bytes, and may go back to a little before the place where it began.

## Counted items waited for another shard

**How it showed.** By reading, and then in a unit test. One shard's items filled the cursor, and another's were only counted. When the
second came back, its items waited for the first. One story that never loads could do the same.

**Cause.** The cursor goes back only when an item that it names can be read again.

**Fix.** Any item may take the first 800 bytes. The next 300 are for stories that it does not name yet, and the last 300 for stories
with other homes than any that it names. Shards with the same homes come back together.

**Test.** `FeedTest.anItemThatCanBeReadAgainDoesNotWaitForThoseThatFilledTheCursor`.

**Cost.** A cursor names about 20 items of one outage, not 30, so a customer gets repeats after a shorter one.

**Still open.** That room holds about six sets of homes, and one with the longest ids. If more are down at once, the items of the
rest wait until one of those is back. They are counted in `delayed` meanwhile. Going back every few seconds would send
everything else again each time ([its entry](delayed-items-wait-for-other-homes.md)).
