# A kill waited for `confirm`, behind words that filled the cursor

**Found by** a developer, by reading, while adding [the interim hold](../../decisions/an-interim-hold.md).

**How it showed.** In a test, sixty releases waited for an admin. A kill's story could not be read for one poll, and the customer then got no kill until `confirm`.

**Cause.** A cursor names a few delayed entries, and goes back for the rest when one of those can be given. Words that wait for an admin had taken the room that is kept for unreadable stories.

**Fix.** A cursor marks the entries that wait only for the customers' records. They all end together, so they get none of the kept room. It also goes back when a named entry becomes readable, even if that must then wait.

**Test.** `EntitlementTest.aKillWhoseStoryWasBrieflyUnreadable…`.
