# A list and an unfinished PUT made an empty story

**Found by** a developer who read `StoryExistence`.

**How it showed.** Only in a test. By the code, a reader gets an empty text in place of 404. Nobody has tried that on real nodes.

**Cause.** An access list alone is no story, and nor is a PUT's opening step. But each rule holds only without the other.

**Fix.** Access records are left out before the other edits are looked at, so there is one rule.

**Test.** `UnwrittenStoryTest`, which was an expected failure.
