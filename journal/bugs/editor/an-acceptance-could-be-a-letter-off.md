# A claimed acceptance could be a letter off

**How it showed.** A program could make the change elsewhere in the same word, and the thread showed as accepted.

**Found by.** An independent review of the journal.

**Cause.** The proof knew only the ends of the passage.

**Fix.** A suggestion also names the characters on either side of its change, and the proof needs it between those.

**Test.** "the new digit" in the unit test `comments.test.ts`.
