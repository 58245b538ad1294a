# A removed user returned his grant, and read new words

**Found by** an independent tester of our fixes.

**How it showed.** Ben was added and removed after the backup. After the restore Eve wrote a new secret. His laptop then returned the list that named him, and he read it.

**Cause.** [A denied laptop may return lost records](a-new-member-could-not-return-a-story.md), and nothing had the one that removed him.

**Fix.** If the story has anything that the outsider lacks, the node first saves a record that repeats the present list. His list's removals then count, and its grants do not.
His laptop returns its saved words without being admitted. [The decision](../../decisions/lost-lists.md) says what is left.

**Tests.** `RemovedUserTest.oneWhoWasAddedAndRemoved…`.
