# Search missed words after 450,000 different ones, and said that it was whole

A text with more words than one Lucene document may have is now indexed as several documents. No
word is dropped.

- **How it showed.** With the limit set to four words, a whole answer lacked a story's seventh.
- **Cause.** The [fix for the indexer's memory](indexer-ran-out-of-memory.md) dropped new words
  past the limit.
- **Fix.** `StoryIndex` cuts a long text between words, into parts that overlap by the longest
  search. Each word or phrase of a search may be in any part. Lucene can flush between the parts.
- **Rejected.** Checking such a story against its text for each search would cost about a second
  for each, so one user could make every search partial.
- **Test.** `ManyWordsTest`.
- **Cost.** A text of over 450,000 characters is split into words twice. While a node has one, each
  word of a search costs one more lookup. Not measured. Old indexes are built again.
