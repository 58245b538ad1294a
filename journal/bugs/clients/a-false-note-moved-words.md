# A colleague's false note moved words that were made again

**How it showed.** Eve left a note that her full stop came just before Ana's next step. After a restore
"He is not guilty." became "He is guilty.not ". A false note of a copy did the same.

**Cause.** Such a note could put a copy anywhere in its section.

**Fix.** Others' notes count only between the two characters that the cluster has kept on either side.
There they can decide no more than Eve could by typing.

**Test.** "a false note" and "a false copy" in `recovery.test.ts`, and
`CrossingRecoveriesTest.aFalseNoteDoesNotMoveWordsThatAreMadeAgain`.

**Cost.** None known.
