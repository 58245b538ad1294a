# A browser merges backlogs in a worker, in typed arrays

A story's spans, bursts and pieces are rows in typed arrays, so a copy passes between threads as it is. Once many edits wait, a worker merges them into such a copy, and the page adopts the result in one task.

## The problem

Fifty reporters return with 40,000 edits each. The page placed each edit by itself, worked out its position, drew it and encoded it again for storage. A profile had the CRDT at 14% of the thread,
the editor at 27% and layout at 23%, and 92% of the edits were shown after 300 s. So nothing on the page's thread may run once for each edit.

[An earlier bulk merge](bulk-merging-in-a-browser.md) stayed on the page's thread, since a worker cannot hand back three million linked objects. It was undone because a click could take the wrong figure,
which [a rule for presses](a-press-takes-what-was-seen.md) now prevents.

## The design

1. `IncomingEdits` begins a `BulkRun` once 4,000 edits wait in pages, or one for each hundred spans of the story if that is more. It copies the history to a new worker.
2. Pages go there as bytes, as they come. Typing that needs none of them is still applied in the page.
3. After 150 ms with no page, or after 3 s, the worker orders the text with the same `TreeWalk` as an open, and hands back its arrays and the text.
4. The page applies to that copy the edits that it has gained meanwhile, reads the difference off the new pieces, and swaps. Storage keeps the pages as they came.

The worker judges nothing that the page's own path would. It stops at a bad batch, and the page then merges those before it and opens that one itself.
A batch that may have a clone's steps is read in the page too, before the swap. If the worker fails, all its batches take the old path.

## The options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The layout | The same tree as before, with each object a row. A piece takes 48 bytes. The old property tests passed unchanged at the first run. | A prototype kept cold blocks that became objects when touched. That is two layouts, and the review's thawing held keys for 1.2 s. Java's packed leaves are smaller, but they move pieces, which ties and walks hold on to. |
| The swap | `History.growInto` keeps the history's identity and its lists of annotations, so comments, formatting, offers and undo notice only new edits. | Replacing the history, as a rebase does, restarts each of those and the subscription. |
| Who makes the difference | The page, in one pass over the new pieces, since only it has the keys that came meanwhile. | The worker's difference would have to be transformed over those. |
| What the editor hears | Changes within 512 units of each other are joined, except at the screen, the selection, and all that this tab has typed, deleted or formatted. The scattered fifty gave 2,988 changes. | Two million exact changes. Joining everywhere would let an undo put words back in the wrong place. The npm client still gets exact ones. |
| The review | It goes on from where it was last idle, so cards stay on the screen. | Beginning again drops every card until the whole story has been judged. |

A swap gives the bursts that came meanwhile other numbers. So nothing may keep a burst's number across one: clashes and shifted lines now look theirs up, and History's timeline keeps the logs that numbered its own.

## The screen first

[A sweep](sweeping-the-text.md) has since replaced what this section describes.

When a round of the review has over 10,000 new steps, `CardPreview` judges the steps on the screen out of turn, by the same rule. Its cards are only underlined. They are never listed or checked, since it knows nothing of
steps further off. A property test demands that a preview of a whole story has the same ranges as the review.

**The review itself is no faster, and is still on the page's thread.** After the scattered fifty it has an estimated 44 minutes of work, at a third of that thread, and a sign-off says that it is still looking.

A story of 110,000 characters with 2,000 scattered keys took 21 s of processor to review, on the busy machine below. It made 26,000 readings of 2.3 million stretches in all.
The generated prose has no sentence ends, so each edit reads its whole paragraph twice, once for its neighbours and once for its verdict. Sharing those two would save about a quarter.
A real gain needs the edits of one paragraph to share one reading. That was not built.

## What was measured

All on a busy virtual machine whose host took up to 44% of the processors. There an open of the big story took 3.7 to 5.0 s, where a quiet machine has 1.3. So compare rows only. Each is one run.
The page ran in Chromium against a scripted node, with 150 typists and ten keys a second of its own. The first and third rows had the profiler on.

| | Shown, s | Worst key, ms |
| --- | --: | --: |
| Scattered, first version | 89% at 60 | 1,245 |
| As people type, first version | 7.4 | 703 |
| Scattered, with the next five changes | 25.8 | 1,121 |

These came together, so their gains are from the profiles before and after:

| Change | Before, s | After, s |
| --- | --: | --: |
| The review waits while a merge is under way | 14.2 | 0.6 |
| `History.lacking` merges each author's spans, and no longer scans all that arrived between two of them. A key that continued an old run made it scan two million. Storage's share: | 5.9 | 2.4 |
| Pages are handed over all at once, and not in slices of 5 ms, which had made many short merges. Copying for workers: | 1.3 | 0.6 |
| The worker is given the blind spots that the page has worked out. That had taken it about a second for each merge. | | not timed |
| A walk works out a branch's bounds only if it can step over it. That had taken 3.5 s of the review's time. | | not timed |

The engine alone, in Node.js on the same machine, before those changes: the scattered fifty took 1.9 s to append, 5.8 s to order and 0.6 s to adopt. Its opening of the story took 1.5 s there.

The layout alone, in Node.js: milliseconds of processor, in two runs of each, made alternately.

| | Objects | Typed arrays |
| --- | --: | --: |
| Opening 109,000 characters, cold | 607, 488 | 673, 601 |
| Opening the big story | 1,772, 1,876 | 1,212, 1,502 |
| 27,000 keys of colleagues, with their positions | 714, 571 | 561, 380 |
| 3,000 keys of the user's | 173, 230 | 289, 226 |
| The review above | 22,377, 22,723 | 20,908, 21,237 |
| The collected heap afterwards, MB | 93 | 18 |
| The whole process, MB | 244, 240 | 189, 186 |

The small opening may have become slower. Two later runs of the arrays took 655 and 486 ms, so this noise cannot tell.

The real page, with a story of 109,000 characters and nobody else typing, at ten keys a second. Two runs of each, made alternately, while the whole suite ran.

| | Release 0.3.0 | Now |
| --- | --: | --: |
| Opens, ms | 1,413, 1,578 | 1,311, 1,563 |
| The page's thread, ms of processor for each key | 31.7, 27.2 | 28.9, 27.6 |

So neither is seen to be slower. `bench browser --scale 0.3 --nodes 3` ran on real nodes and ended with the cluster's text. At a load average of 136, fifteen backlogs of 12,000 edits were saved in 2.2 s and shown in 10.5 s, and the worst key took 1.6 s.
No quiet machine had run it then. [A later entry](pages-as-they-come.md#the-browser) has the first such timing.

## Wrong guesses

- **That the blind spots could simply be copied.** A scratch list of `Concurrency` grew only as new authors came, so a copy's was too short, and the page opened a card that no other replica had. The property test of cards found it before it landed.
- **That an undo needs only the places of the user's letters.** It also follows the ranges that they formatted, and a joined change would have dropped such a step. We found that by listing all that maps a position, and a test then failed.
- **That the count of words at the end of the typing is the final one.** `bench browser` first said that a crowd was shown after 15 s, in a starved run whose nodes took 39 s to save it. It now looks only once the page has the cluster's text.
- **That handing over a page costs nothing, so it could wait its turn.** Each slice of 5 ms was followed by a frame of 100 ms.
