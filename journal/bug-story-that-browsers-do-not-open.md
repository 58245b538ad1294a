# A reporter made a story that browsers did not open

**How it showed.** She added 4.5 million separate letters and deleted them, within her share. The
text was unchanged. A page that had opened in 1.2 s had not after 60 s.

**Cause.** A share counted a node's bytes, and a browser pays by the piece.

**Fix.** **Only in part.** One user may now make 1,000,000 separate changes to a story
(`pieces_per_story`). The largest edit, and the typing that it replaces, need most of that. The
limit is for each user alone, since an honest crowd makes a piece of nearly every key.

A page that has the story then takes a key at once. But on a busy machine it took 80 s to show what
was saved after such a million, against 7 s after 240,000. About two thirds of that is the review
for marks and its garbage: each of its steps reads all the pieces that are hidden at one place. To
bound that, the review must be able to stop inside a sentence. That was not tried.

**Test.** `UserShareLimitsTest.oneUserMakesAtMostAMillionPieces`. For what is still open,
`review-cost.test.ts` has a test that is expected to fail.

**Cost.** A robot that makes a million separate changes to one story is refused, where it could make
about five million. Its edits stay on its laptop, and it must go on in a new story.
