# One reader kept editors from saving in big stories

**How it showed.** A reader opened 180 big stories and did nothing more. Editors' keys in other big
stories then took up to 56 s.

**Cause.** Memory for big stories was shared among stories and not among users, so the reader held
most of the lots.

**Fix.** [Needed stories go first](a-key-waited-behind-idle-big-stories.md), and `StoryNeeds` lets
only four of a user's subscriptions count as needed at a time. What a reader merely keeps open now
gives way to anybody who is waiting.

**Test.** `BigStoriesTest.aReaderWhoOpensEverythingKeepsNobodyFromSavingOrReading`.

**Cost.** When memory is full, a user who opens many big stories gets them four at a time.
