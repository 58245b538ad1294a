# A page of the list waited for every new story

**Found by** `bench election`. Each run of five desks had 13 to 22 partial lists, and the slowest took 2 s.

**How it showed.** With a log of each home's reasons, all fell in the first 17 s of typing, when 10,000 people begin stories at once. A home's index then lacked about 500. Each question read them all into an index of its own,
ran out of time, threw that work away, and kept the next question waiting for a second.

**Cause.** A shard counted as covered only when every new story in it had been read, though a page shows fifty. Apart from that, each list read thousands of rows from the index only to find that it had fresher ones.

**Fix.** A story that last changed before the last row of a full page cannot be on it, and is left unread. The others are read at once, the latest first, and without indexing their words, which also allows stories four times as long.
The index is asked only for rows that could beat the fresh ones. [The figures](../../decisions/back-to-the-speed-of-0.4.0.md) are with the other changes'.

**Still open.** The rule is for the latest stories, by state, desk, assignee, language or subject. Searches, counts and the other filters need every story as before. So does any list until a restarted index has been compared with its disk:
a question could only repeat what the indexer is then doing at full speed.

**Tests.** `StalledIndexerTest.aPageReadsAPageOfStoriesHoweverManyTheIndexLacks` and the three after it, and `NeedlessPartialTest.aLongStoryIsListedThoughTheIndexerIsBehind`.
