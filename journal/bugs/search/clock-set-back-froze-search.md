# A clock that was set back froze a search

The indexer now times all its work by the clock that only goes forward. The time of day is used only
to say when a story changed.

- **How it showed.** A node's clock was set back five minutes. Its search lacked a story 70 s after
  that was saved, with `partial: false`.
- **Cause.** Every delay, and the test for lateness, used the time of day.
- **Test.** `IndexerTest.newWordsAreIndexedAfterTheClockIsSetBack`.
- **Cost.** None. The order of the list follows [the median of the nodes' clocks](a-slow-clock-hid-the-newest-story.md).
