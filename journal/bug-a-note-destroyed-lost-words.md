# A reporter's note could destroy a colleague's lost words

**How it showed.** In a test by a second reader. Eve left a note that she had deleted a million of
Ana's steps, which she had never seen. After a restore Ana's laptop dropped all those words and said
"Saved". No history had them.

**Cause.** A note of a delete was believed of anybody.

**Fix.** Such a note carries a digest of what the author had typed up to there, and counts only if
that is right. So it can take only words that its writer saw, and could have deleted. A guess can
take a few letters beyond those. A false note can still misplace words that are made again, as an
edit could. They are kept, and [marked](bug-remade-sentences-were-not-marked.md).

**Test.** "nobody can cancel lost words", in `RecoveryTest` and `recovery.test.ts`.

**Still open.** A false "preceded" note turns "He is not guilty." into "He is guilty.not ". The test "a
false note does not move words that are made again", in `recovery.test.ts`, is expected to fail.

**Cost.** The note's format. A laptop that has only part of the deleted characters makes them again,
and the deleter's laptop then deletes them.
