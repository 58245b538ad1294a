# A list and an unfinished PUT make an empty story (open)

**Found by** a developer who read `StoryExistence`.

**How it showed.** Only in a test. By the code, a reader gets an empty text in place of 404. Nobody has tried that on real nodes.

**Cause.** An access list alone is no story, and nor is a PUT's opening step. But each rule holds only without the other.

**Fix.** None was tried, for lack of time.

**Test.** An expected failure in `UnwrittenStoryTest`.
