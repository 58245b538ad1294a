# Search showed words that were not saved

**How it showed.** The index was built from a home's disk, which also has edits that no other home has yet. A list or a search could show those words, though no read gave them, and they might never be saved.

**Cause.** A log on disk does not say which of its edits are saved. Only the story in memory knows.

**Fix.** A reading of a story that has a log now asks the core, and leaves out the steps that are not known to be saved. The story stays due until they are, so an answer that needs them says `partial`.

| Option | Why not |
| --- | --- |
| Check only the rows that are shown | Matches and counts would still go by unsaved words. |
| Take a read quorum for every reading | It wakes each passive home once a second while anybody has a list open. |
| **Ask the core, and take a quorum only for a new story, a change of state, or a story that is not in memory** | Chosen. |

**Cost.** A passive home hears of saves once a second, so its latest words can lag by that much more, within the promised 3 s. After a restart, stories that were being typed in must be loaded before they are indexed. We have measured neither.

**Test.** `IndexerTest.wordsOnThisDiskAreFoundOnlyOnceTheyAreSaved` fails if nothing is left out. It stages the core's answer, since a real node holds an edit alone only for moments.
