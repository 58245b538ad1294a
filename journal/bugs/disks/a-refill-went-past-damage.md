# A refill went past a damaged story, and its shard waited for ever

**Found by** an audit of this journal.

**How it showed.** The sound source was away for over 2 s when a refill met the damage. The new home then waited for the damaged one, and that for two complete homes.

**Cause.** The refill went past that range, so the story came singly.

**Fix.** A home that is being filled waits for the other source's range.

**Test.** `RangeCopyTest.soItDoesThoughItIsAwayForLong…`.
