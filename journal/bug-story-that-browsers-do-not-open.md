# A reporter made a story that browsers did not open

**How it showed.** She added 4.5 million separate letters and deleted them, within her share. The
text was unchanged. A page that had opened in 1.2 s had not after 60 s.

**Cause.** A share counted a node's bytes, and a browser pays by the piece.

**Fix. Only in part.** A limit of a million separate changes for each user
[was undone](bug-a-busy-robot-was-refused-for-good.md). In the browser, each step of the review reads all
the pieces that are hidden in its sentence, and it ran again and again during a catch-up. Colleagues'
carets read them all too, up to ten times a second. Now:

- After a step of over 0.5 s the review rests four times as long, up to 15 s.
- Carets read at most 20,000 pieces.
- A cut's effects are searched for duplicates only if there can be some.

One run of each, in Chromium with its profiler on, on an overloaded machine:

| Hidden letters | Code | Catching up, s | Ten keys in that sentence, 0.1 s apart, s |
| --: | --- | --: | --: |
| 960,000 | before | 117 | 15 |
| 960,000 | after | 29 | 7 |
| 4,500,000 | after | 158 | 62 |

**Still open.** A step cannot stop inside a sentence, so the page freezes for each one. Nothing is lost.
We rejected reading only the two ends of a long row of tombstones, without building it. The middle can be
a moved passage with a clash, whose copy would lose its mark. Marking all that might be such a copy would
mark the whole of a story in which an honest robot keeps a tally. What is left is a review that can stop
and resume inside a sentence, which was not tried for lack of time.

**Test.** `review.test.ts`, "after a step that was slow…". The other two changes have no test of their
own. For what is still open, `review-cost.test.ts` has a test that is expected to fail.

**Cost.** After a slow step, marks come up to 15 s later. A sign-off still waits for all of them.
