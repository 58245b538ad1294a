# Bulk merging in a browser

**We built a bulk merge and undid it.** It showed fifty backlogs in about 18 s, where they take over 90, but a click during its standstill could replace the wrong figure.
[A later design](merging-in-a-worker.md) has taken its place.

In [that code](bulk-merging-in-a-browser.patch), a page that has fallen behind, and whose user is not typing, adds up to 200,000 edits to its history. It places them in the order of the text, and tells the editor one difference.

Each figure is one run in Chromium, on three cores of a virtual machine whose load average was 40 to 80, and 150 for the last two rows of the gains. Most had the profiler on.
The story had 1.8 million typed characters, and each of fifty reporters had made 40,000 edits at random places.

## Where the time went

We first fed the real page all the backlogs at once, from inside its socket. In 15 s it showed a sixth of them.

| Part | Seconds of those 15 |
| --- | --: |
| Updating the editor | 5.2 |
| Placing edits, without their positions | 2.4 |
| Their positions | 1.4 |
| The review | 2.2 |
| Encoding for storage | 0.6 |

## The options

These are the engine alone, with no editor.

| Two million edits | Seconds |
| --- | --: |
| Decoded into a history | 1.4 |
| Then put in order afresh, as Java does | 2.4 |
| Decoded and placed one by one, with no positions | 7.6 |

- **Longer slices of the old kind** cannot go below the last row, and positions and the editor come on top. We did not build it.
- **Ordering afresh** is cheapest if it is done once. But the page would stand still for over 4 s, after the last page had come. We did not build it.
- **A copy that is merged in the background**, as in Java, would keep the page alive. A worker cannot hand back three million linked objects, and a new history restarts the review and the subscription. We did not build it.
- **Placing in the order of the text** won. One pass over the pieces finds each new run's parent, so the old rule runs with its neighbours in the cache. A second pass reads off the difference.
  The rule stays written once, and the checks on each edit (prerequisites, transactions, clones, input methods) are the old code.

## What each step gained

The first row had all pages at once. The others had three real nodes on the same cores, which saved the backlogs in 4 to 9 s. Times count from the reporters' return.

| | All shown, s | Longest standstill, s |
| --- | --: | --: |
| Bulk slices of 200,000 edits | 19.5 | 6.8 |
| Pages stored as they came, several lists read at once, and the review waits | 20.6 | 1.2 |
| Slices of 400,000, which wait for a pause in the pages | 15.4 | 2.9 |
| Slices of 200,000, with fewer short slices between | 17.7 | 1.5 |
| A standstill is not the node's silence | 18.0 | 2.2 |
| The same, with a user who types a word now and then | 21.0 | 1.9 |

We kept 200,000. Neither size keeps the promise, and a key that is pressed during a slice waits for its end.

- Encoding for storage took 3.7 s in the first row, most of it in `TextEncoder`. It now takes none.
- A page that was offline during the return caught up in 30 s with the third row's rules, and in 14.5 s with the fourth's. Short slices had starved its download, so each bulk slice was small.
- CodeMirror compared empty sets of decorations between each change and the next. Skipping that halved 1.5 s.

## Wrong guesses

- **That a standstill only costs its own time.** The page moved to another node, and downloaded the pages again. By our reading it took the standstill for that node's silence. The second row made 26 slices that way, each with its two passes.
- **That bytes measure a backlog.** 200,000 like edits deflate to almost nothing. The queue now reads each batch's count.
- **That listeners would not notice.** Three would have gone wrong, and each now has a test. "Made offline" took more than four late authors in a slice for the page's own delay.
  The warning of a wipe subtracted drafts that a difference never holds. And the second that a user gets to read new words began before the editor had drawn them.
- **That 9 s of the thread would do.** It takes 11 s. The passes wait for memory at each of three million pieces, though they follow sixteen lists at once.

## How it was checked

`text/bulk-merge.test.ts` gives each of seven random writers two replicas, of which one merges in bulk. After each delivery both must have the same characters, tombstones and deleters,
and the editor's changes must move each old character to the same place. Their next edits and their cards must be the same too. About 1,400 stories from five seeds passed.
One seed first failed on the order of a character's deleters. That order has always depended on arrival, so the test now sorts them.

We took each of six safeguards out, and saw its test fail. After each run on real nodes, the editor had the node's text. Where we tried them, undo took only the user's letters, and a reload gave the same text.

## What it costs, and what is left

- The first key after a pause of a second can wait for one slice. So can a click, which then lands on the new text. Later keys do not wait, since typing stops bulk slices, and with them the gain.
- The first undo after the crowd took 2 to 3 s. The page of the last row still moved to another node once.
- A catch-up reads 2 MB ahead, where it read 256 KB.

| The bulk slices of a catch-up | Seconds |
| --- | --: |
| Decoding, checks and the history | 2.2 |
| Filing runs, and the pass that finds their parents | 2.5 |
| Placing them, and the deletes | 2.1 |
| The pass for the difference | 1.8 |
| The editor and other listeners | 2.4 |

No part is the cause now. Five seconds would need pieces and spans in packed arrays, as in Java, which a worker could then order.

## Why we undid it

An independent tester found three regressions in half an hour.

- [A double click replaced another figure.](../bugs/editor/a-click-in-a-bulk-merge-replaced-another-figure.md)
- [The warning of a wipe named the wrong colleague.](../bugs/editor/a-bulk-merge-blamed-the-wrong-wiper.md)
- One backlog was enough for a standstill. A letter that was aimed at it took 155, 444 and 1,612 ms to show, against 97 to 110 without the change. The load average was about 140.

We had listed the click as a cost, and had not seen that it changes words. The old bug is only slow, and the new code still missed the five seconds.
A cure must not stop the page, so it needs the worker.
