# The review sweeps the text after many edits

When many edits come at once, the review goes through the text in order, and judges the edits of each passage from one shared table of integers. It does the screen and a sign-off's words first, and it stays on the page's thread.

## The problem

After fifty scattered backlogs of 40,000 edits, the review needed an estimated 44 minutes. Each edit read about 200 stretches around it as objects, twice, and asked for each who had seen what.
It then built four versions of the text to find its sentences, and kept its own list of the hundred steps that it had met. Opening the big story, which 150 people typed at once, took 211 s of processor to review.

The limit is about 400 million rows for two million edits, if each edit is judged. At 10 ns a row that is 4 s.

## The design

1. A round counts the new spans that may have met something. Past 64 and a sixteenth of the story's, or past 4,096, it begins a `StorySweep`. That judges the new steps and all that any of their authors had not seen.
   Later rounds go on meanwhile, and the old cards stay until the sweep ends.
2. `SweepJudge` takes 512 stretches at a time. A `StretchTable` has them and their surroundings as rows, which all their edits share.
3. Most rows are placed in time by two comparisons. `Awareness` keeps what a block of one author's steps knew of each other author. `seenBelow` gives the bursts that a burst certainly had.
4. `SweepSentences` visits only the stops and breaks, and builds no version's text.
5. Clashes that overlap and have the same checkers are filed as one `ClashGroup`, whose steps are packed. If one of them may have changed, the whole group is judged again.
6. Early edits are swept by themselves, in tables that leave out later text.
7. An edit with a claim, a remade one, one on shifted lines and one that does not fit a table are left to `judge`, which is still the rule.

`PassageReview` has a passage judged ahead of the sweep, and replaces the preview. A sign-off cannot be confirmed until its words and 8,192 characters on each side are judged.
If the rest of the story is not, the editor must confirm that, since [a card elsewhere](cards.md) may be about those words. Before, one tick passed a sign-off whatever was unfinished.

## The options

| Option | Result |
| --- | --- |
| Skip an edit whose clash could add nothing to its card | Not built. It needs a sentence end that all views share, and only a line break stays one among scattered keys. It would have been quick on the benchmark's prose, which has no stops, and not on real prose. |
| Judge by regions between sentence ends | Not built. No such end holds for every edit: an early one reads across all the breaks that came later. |
| Let a place always reach 8,192 characters, which is simpler | Not built. Clashes would list more steps, so cards that were checked in 0.3.0 would open again. |
| Make the table the only way to judge | Not built. It cannot step over a million tombstones, as a walk of the tree does. So the rule is written twice, and a test holds the two together. |
| A worker | Not built. It needs its own copy of the story, about 400 MB after the fifty, with the checks and each later key. See [what is left](../unfinished/reviews-and-opens-on-laptops.md). |
| A loop with no branch for the commonest rows | No gain: 2.0, 1.5 and 1.4 s with it, and 1.9, 1.7 and 1.2 s without. [Its patch](sweeping-the-text-without-branches.patch) is kept. |

## Each change's gain

These are seconds of processor in Node.js, on a busy machine that varied by half between runs. Each is one run unless it says otherwise.

| Change | Work | Before, s | After, s |
| --- | --- | --: | --: |
| Tables, groups and `Awareness` | The big story's first review | 211 | 28 |
| The same | The scattered fifty | 2,640, estimated | 31 |
| `seenBelow`, with skipping blocks of later rows and a larger table | The big story's first review | 28 | 10 |
| `Awareness` alone, switched off and on | A tenth of the scattered fifty | 19 | 2 |
| Reading a stop once for all the keys of a run | A tenth of the fifty as people type, in prose with stops | 4.6 | 1.6 |
| Not listing a step that its group has | A tenth of the scattered fifty, median of three | 1.6 | 1.5 |
| Sweeping early edits by themselves | A first review of the big story with the fifty in it | 348 | Over 50, when it was stopped |

Ordinary stories are no slower. These are three writers and 3,000 characters to begin with, in milliseconds, as the median of three runs made alternately.

| Work | Before | After |
| --- | --: | --: |
| A first review of 200 sentences, typed in turn | 15 | 12 |
| The same, with a tenth typed unaware of the others | 65 | 78 |
| The same, with half | 301 | 135 |
| 2,000 sentences, with three tenths | 1,416 | 499 |
| Each key as it arrives | 0.34 | 0.35 |

The second row's runs took 63 to 87 ms before and 58 to 79 after.

## Against the targets

The targets are 1 s for the screen's cards, 30 s for all, and no key over 100 ms. **The real page missed all three**, but for one screen, on a machine with two to three times as much work as cores. No quiet machine has run it.

The page ran in Chromium against a scripted node, with the scattered fifty and ten keys a second of its own. The scripted typists never get the backlogs, so each of their keys meets a whole paragraph.
Times count from when the backlogs were shown. Each row is one run.

| Others typing | Load average | The screen, s | All, s | Key to paint p99, ms | Worst key, ms | Worst key before the backlogs, ms |
| --- | --: | --: | --: | --: | --: | --: |
| Nobody | 69 | 0.9 | 115 | 116 | 213 | 136 |
| 150, with the profiler on | 43 | 2.4 | 138 | 273 | 421 | 41 |
| 150 | 91 | 1.9 | Over 200 | 176 | 350 | 187 |

In the profiled run the sweep had a third of the thread, rounds for the typists a fifth, and drawing over a quarter. The same review alone in Node.js took 24 to 34 s of processor in five runs.
So we expect that the 30 s need a worker even on a quiet machine, while others type.

## What checks it

`sweep.test.ts` compares with judging every edit by itself, in seeded stories with transactions, claims, checks, Keeps and bulk merges, at once and in parts. It passed 880 stories on other seeds too.
The big story's 43 cards are the same as the old review's, step for step, and so are the 51 of a small story with ten backlogs. `web/run review` times three kinds of backlog, and first checks each at a hundredth of its size.

## What failed, and wrong guesses

- **That the cards were the same on every screen.** The test found two screens that differed by one step. A reading that stops at its reach ends with a stretch, and later edits split stretches.
  [The first design](cards.md) had feared that. It is in the old review too, and `long-sentence-cards.test.ts` now shows it. Mending it would change cards that people have checked, so it stays a known issue.
  For that reason the test compares reviews in parts only in short stories. [It was mended later](where-a-place-ends.md).
- **That a claim covers whole transactions.** One that covered only the first part left the later parts unjudged in a round, though a sweep judged them. A round now asks about the whole transaction.
- **That cards are about a paragraph long.** The big story grew a hundredfold around its first edits, so it has cards of 140,000 characters. Groups are now looked up by place, and hints no longer unpack a card's steps.
- **That bursts measure how much text came later.** The fifty backlogs are nine tenths of the spans and under half of the bursts, so eras chosen by bursts left the backlogs in the old edits' tables.
- **That mispredicted branches were the cost.** The loop without them was no quicker.
