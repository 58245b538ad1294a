# Archived stories used up the limit of a list

Each home now leaves out archived stories before it cuts its list. A home that still returns one has
not heard of the archiving, and does not count as covering its shards.

- **How it showed.** With `limit=1` and the latest match archived, the answer was empty and whole,
  though another story matched.
- **Cause.** They were left out only after each home, and then the gathering node, had cut the list.
- **Test.** `WholeSearchTest.anArchivedStoryDoesNotUseUpTheLimit`.
- **Cost.** One lookup for each row.
