# A reporter made a story that browsers did not open

**How it showed.** She added 4.5 million separate letters and deleted them, within her share. The
text was unchanged. A page that had opened in 1.2 s had not after 60 s.

**Cause.** A share counted a node's bytes, and a browser pays by the piece.

**Fix.** None yet. A limit of a million separate changes for each user
[was undone](bug-a-busy-robot-was-refused-for-good.md).

With a million, a page that has the story takes a key at once. But on a busy machine it took 80 s to show what
was saved after such a million, against 7 s after 240,000. About two thirds of that is the review
for marks and its garbage: each of its steps reads all the pieces that are hidden at one place. To
bound that, the review must be able to stop inside a sentence. That was not tried.

**Test.** `review-cost.test.ts` has a test that is expected to fail.
