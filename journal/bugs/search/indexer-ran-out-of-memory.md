# A story of different words killed all its homes

One document of the index now has only so many words, and the indexer borrows the memory for them.
That is about 450,000 words with the default heap, and a longer story is several documents.

- **How it showed.** A reporter saved 4.5 million different words, and kept a second large story
  open. When somebody looked at the desk, two or three nodes of three died of `OutOfMemoryError`, and
  again after a restart.
- **Cause.** A story is one Lucene document, and Lucene cannot flush inside one. It took about 70
  bytes for each different word, which nothing counted.
- **Fix.** `IndexInput` borrows 100 bytes for each word that one document may have. The first fix
  dropped the words past that limit, which was [another bug](search-missed-late-words.md).
- **Test.** `ManyWordsTest.noDocumentHasManyMoreWordsThanTheLimit` checks the limit. It does not
  measure memory. The original case was run again on three nodes, and all lived.
- **Cost.** Not measured.
