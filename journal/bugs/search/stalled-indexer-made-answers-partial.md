# Answers were partial whenever the indexer was behind

A question that has waited 0.7 s for the indexer now reads the missing stories from the disk itself,
and searches them in a small index of its own.

- **How it showed.** Every shard had a home, and lists and searches said `partial`.
- **Cause.** One thread indexes, and every answer depended on it. A big story, a merge or a wait for
  memory stops it for seconds.
- **Fix.** `Lookup.readWhatIsLacking`.
- **Test.** `StalledIndexerTest`, in which the indexer never runs.
- **Cost.** While the indexer is behind, each different question repeats that reading, for up to
  0.8 s and with up to 32 MB of borrowed memory. Not measured.
- **What stays partial.** A shard whose index is being built, or that has a story of over a million
  characters which the index has never read, or read too long ago. So does a node with too little
  processor time to read the changed stories in 1.5 s. The promise is to say so.
  `NeedlessPartialTest` is expected to fail.
- **An attempt that was undone.** A list needs no index of a story's words, so we let it read stories eight times as
  large. Its answer was then whole. But a story of two million characters in 200,000 pieces took 0.3 to 0.9 s
  for each different question, on the one thread that lists share (six readings, on a busy machine). A reading may begin
  1.9 s after its question, just before the gathering node gives up. By reading, such a node's rows would then all be
  lost, where now they come, marked `partial`. Searches would have gained nothing.
