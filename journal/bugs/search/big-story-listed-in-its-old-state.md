# A whole answer could have a big story in its old state

An answer now waits for a big story's change of state, or says `partial`. Only its words may be later.

- **How it showed.** A reviewer found it by reading. While the indexer was behind, a story of over
  about 50,000 characters could be listed as ready for a minute after it was spiked.
- **Cause.** The minute of grace for a big story's words also applied to its state.
- **Fix.** A change of state is needed as soon as it is due, which is 20 times sooner than words.
- **Test.** `IndexerTest.anAnswerMayLackABigStorysLatestWordsButNotItsState`.
- **Cost.** A list can be partial while its homes read a huge story whose state has just changed.
  Not measured.
