# A reporter's note could destroy a colleague's lost words

**How it showed.** In a test by a second reader. Eve left a note that she had deleted a million of
Ana's steps, which she had never seen. After a restore Ana's laptop dropped all those words and said
"Saved". No history had them.

**Cause.** A note of a delete was believed of anybody.

**Fix.** Such a note carries a digest of what the author had typed up to there, and counts only if
that is right. So it can take only words that its writer saw, and could have deleted. A guess can
take a few letters beyond those.

**Test.** "nobody can cancel lost words", in `RecoveryTest` and `recovery.test.ts`.

A false note could also [move words](a-false-note-moved-words.md).

**Cost.** The note's format. A laptop that has only part of the deleted characters makes them again,
and the deleter's laptop then deletes them.
