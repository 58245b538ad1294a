# In TypeScript, closing and reopening a story ended a run

**How it showed.** A tester's robot typed "Toll: 1", closed the story, opened it and typed "20". A colleague's concurrent
insert landed between "1" and "20". Promise 10 allows that only after a restart of the laptop.

**Cause.** Each load of a story drew a new author, in case storage had lost steps of the last.

**Fix.** The laptop keeps the author over a close, as the Java one does. `CurrentAuthor` already gives an author up
unless the story has exactly the steps that were made under it, which covers lost steps too.

**Test.** `with-java/cluster.test.ts`, "a story that is closed and opened again".

**Cost.** One small entry in memory for each story that the laptop has written in.
