# Search cut a large story short, and said that it was whole

A story whose history would take the indexer over a sixth of the heap is now read from the node's own
copy. If that fails, the answers that it may belong in say `partial`.

- **How it showed.** With 128 MB of heap, a whole answer lacked the last word of a story of six million
  characters. With the default heap it takes most of a million separately typed pieces. Its headline
  in the list stayed old too.
- **Cause.** The indexer built a second history from as many batches as fitted, and forgot that it had
  left some out. Promise 25 listed that as a limit.
- **Fix.** `SavedTexts` gives the indexer what an HTTP read gets, and it uses that if it has all that
  is on the disk. With no quorum or no memory the story is marked as cut, and tried again every ten
  minutes. `Lookup` does not count its shard as covered.
- **Tests.** `LargeStorySearchTest`, on real nodes, and two in `StalledIndexerTest`.
- **Cost.** Indexing such a story loads it, and may hold up the indexer for 7.5 s. A story whose text
  fits on no home makes every search partial until it is spiked or archived. Old indexes are built
  again. Not measured.
