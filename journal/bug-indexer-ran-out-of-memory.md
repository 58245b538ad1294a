# A story of different words killed all its homes

The index now takes only so many different words from one story, and borrows the memory for them.
That is about 450,000 words with the default heap, and eight times as many with 4 GB.

- **How it showed.** A reporter saved 4.5 million different words, and kept a second large story
  open. When somebody looked at the desk, two or three nodes of three died of `OutOfMemoryError`, and
  again after a restart.
- **Cause.** A story is one Lucene document, and Lucene cannot flush inside one. It took about 70
  bytes for each different word, which nothing counted.
- **Fix.** `VocabularyLimit` drops new words past the limit, and `IndexInput` borrows 100 bytes for
  each word that it may keep. The id and the fields are indexed before the text.
- **Test.** `StoryIndexTest.oneStoryCanPutOnlySoManyDifferentWordsIntoMemory` checks the limit. It
  does not measure memory. The original case was run again on three nodes, and all lived.
- **Cost.** A word that first appears after that many others in one story is not found. Promise 25
  already stopped at a sixth of the heap, and now names this too. Each word costs one more lookup,
  which was not timed.
- **Still open.** The answer that lacks such a word says that it is whole. `ManyWordsTest` shows that
  with a tiny limit, and is expected to fail.
