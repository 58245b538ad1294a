# A story's first PUT showed as an empty story

**Found by** a tester, who read new stories while their first PUT was under way.

**How it showed.** Reads went from 404 to 200 with no text, and only then to the text. If the PUT's caller hung up
(20 of 60 tries), the story stayed empty for good. A robot that polled until 200 took a text that nobody had sent.
The list showed such a story too.

**Cause.** A put saves its plan and its votes in the story's field `put` before its text, and any saved edit made a
story exist. The check of the promises recorded a 404 as an empty text, so it could not tell.

**Fix.** `StoryExistence` is the one rule for the text, the headline, the proof, `If-Match: *`, the list and search:
plans and votes alone make no story. A put of the empty text does make one. Replication and backups keep every
edit as before. At first `?copy=local` and `inspect` still showed an empty text; they now go by the same rule. The indexer treats the next change
of such a story as a new story, so a list that lacks it then says `partial`.

**Test.** `HttpPutTest.aNewStoryIsNotThereUntilItsFirstPutIsWhole` and `norDoesAHomeShowACopyOfIt`, `PutAttemptTest.aNewStoryExistsOnlyOnce…` and
`StalledIndexerTest.aStoryIsListedOnlyOnce…`. The check of the promises now tells the two answers apart.

**Cost.** Each node builds its search index again once.
