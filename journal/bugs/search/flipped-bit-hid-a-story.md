# A flipped bit in the search index hid a story

A node now verifies its index's checksums when it opens it, and one more segment each minute. An index
that fails is built again, while other homes answer.

- **How it showed.** With one bit flipped in the index's dictionary, a search missed the story and
  said `partial: false`.
- **Cause.** Lucene verifies most checksums only when it merges.
- **Test.** `StoryIndexTest.aFlippedBitIsNoticedWhileTheIndexIsOpenAndWhenItIsOpened`.
- **Cost.** The whole index is read once at each start, and up to 64 MB each minute, on the indexer's
  thread. That was not timed. Damage to a running node's index can still hide a story until its
  segment's turn.
