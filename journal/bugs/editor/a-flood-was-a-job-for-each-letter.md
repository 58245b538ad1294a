# A flood waited as one job of the review for each letter

**Found by** nobody on record. No release had it.

**How it showed.** That is not on record. Such jobs would have filled the memory.

**Cause.** [Sharing the review among users](a-flood-held-up-others-cards.md) put off each of a busy user's edits by itself.

**Fix.** An author's consecutive steps wait as one job.

**Test.** None was added.
