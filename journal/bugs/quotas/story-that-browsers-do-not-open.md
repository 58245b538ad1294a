# A reporter made a story that browsers did not open

**How it showed.** She added 4.5 million separate letters and deleted them, within her share. The
text was unchanged. A page that had opened in 1.2 s had not after 60 s.

**Cause.** A share counted a node's bytes, and a browser pays by the piece.

**Fix. Only in part.** A limit of a million separate changes for each user
[was undone](a-busy-robot-was-refused-for-good.md). In the browser, each step of the review reads all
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

**Still open.** A step cannot stop inside a sentence, so the page freezes for each one. The check of a key against
colleagues' recent changes, the colours by author and the highlights of missed changes also read every hidden piece near
them. Nothing is lost.

**An attempt that was undone.** At a1de41be a step read at most 200,000 pieces, and otherwise marked the whole text. Marking only
that sentence would be wrong: the middle of the row can be a moved passage with a clash, whose copy would lose its mark.
But [an honest tally was marked too](a-tally-marked-the-whole-story.md), and ten keys beside 960,000 hidden letters still took 13 s.
What is left is a review that can stop and resume inside a sentence, which was not tried.

**Test.** `review.test.ts`, "after a step that was slow…". The changes to carets and to duplicates have no test of their
own. For what is still open, `review-cost.test.ts` has two tests that are expected to fail.

**Cost.** After a slow step, marks come up to 15 s later. A sign-off still waits for all of them.

## Measured again for release 0.5.0

The review has since learned to step over hidden letters and to pause inside a sentence, and nothing more was changed for this bug. A reporter's laptop typed 4.4 million separate letters at one spot and deleted them.
Chromium, with its profiler on and three cores shared with the three nodes, opened the story in 29 s, and its longest task took 1.4 s. The first key beside the letters took 1.9 s, and none of the next nineteen took 50 ms. The review ended 37 s after the opening.
That is one run. The letters were typed in sight of the whole story. If they meet a colleague's unaware edit, [their review does not end in useful time](../../decisions/edits-that-need-no-judging.md#what-stands-in-the-way), which the known issues list.
