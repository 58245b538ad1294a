# The npm client called a story up to date that lacked saved edits

**How it showed.** A tester of the clients found it. Ana's node was paused, and she closed a story with an unsaved edit. Ben's "not" was
saved through other nodes. She opened the story again, and `upToDate` resolved at once without it.

**Cause.** A closed story stays in memory while it has edits to send. Opening it reused its subscription, which had caught up earlier.

**Fix.** Such a story subscribes anew when it is opened. The Java library has no such wait, and promises nothing of `isLive` at an opening.

**Test.** `renewed-token.test.ts`, "opened again".

**Cost.** One more catch-up, which is usually empty.
