# A story is shown before its marks are read, and the editor is a script of its own

A story with over 300 marks is shown plain, and its marks are then read 1,000 at a time, or all at once if the user edits first. The page's
one script became two, so signing in and the story list wait for a third of the code.

## The problem

The big story opened in 980 ms on a quiet machine, against a target of 1,000, before formatting and receipts were added. These are Chromium's profiles of a first open of
2 million characters with 20,000 marks, on three cores shared with three nodes, with nobody typing. The machine's load was 30 to 90, so only the shares mean anything.

| Part of a first open | ms | Share |
| --- | --: | --: |
| Decoding pages | 354 | 13% |
| Loading their edits | 290 | 11% |
| Putting the text in order | 283 | 10% |
| Reading marks | 285 | 10% |
| Recording each page with its receipts | 276 | 10% |
| Mounting the editors | 123 | 4% |
| All, with the browser's own work and waits | 2,736 | |

## What each change gained alone

| Change | Result |
| --- | --- |
| Encode each author once, and parse hex without `parseInt` | Recording pages fell from 276 ms to 60 to 84. Every page has a receipt for each of 150 authors, and each called a `TextEncoder`. |
| Read marks after the first paint | The task that shows the story spends 15 ms on them, and not 285. **The work is moved, not saved**: styles come a moment after the text, and a very early key waits for the rest. |
| A script for the editor | The first script fell from 757 kB (259 gzipped) to 254 (87). The editor's is 491 (169). It is asked for at once, so nothing is fetched later, offline or after an upgrade. |
| Leave out CodeMirror's parsers, which its Enter and Backspace bring | 16 kB, of the 42 that I expected. 19 kB of `@lezer/common` stays. |

**A story's page still needs 746 kB in all**, so the old budget of 600 is met only for each script. Loading History, the sign-off and pasting when they are first used
would leave about 680, and each could then fail offline. That was not built.

Placing only the marks near the screen cannot work, since where a mark lies is known only once it is placed. Sorting them before they are laid down might save a third, and was not tried.

## What failed, and wrong guesses

- Deferring the marks first gained nothing. The watch for unsent changes counted them as the page was set up, and so did the plan for an update that changed no text. Only the profile showed either.
- The first split left CodeMirror in the first script, since signing out imported the module that keeps the reading position.
- `bench browser` made its marks before the story was typed, all in its first 20,000 characters. They then grew a hundredfold, and nearly every word was an italic link.
  A screenshot showed it. The profiles above are of that story. The benchmark now formats the finished one.

## The targets have not been shown to be met

`bench browser` ran once at 1d2d9560, at a scale of 0.1, on three cores of a machine whose load was 135. Every copy was equal. It **missed** four of its five targets:
1,686 and 1,277 ms to open, a p99 of 70 ms from key to paint, and 169 ms for the worst key in a merge. Its own keys were 8 to 13 ms late, so it is void as a timing.

## At full size, on four busy cores

Three nodes, 150 light laptops and Chromium shared four cores of a machine whose load was 60 to 110. Light laptops show no carets. **Every target was missed in every run**, and
none is a fair timing. Two had the profiler on, and failed because the others had stopped typing first. The other failed [its check](../bugs/editor/an-early-key-waited-for-every-stamp.md).

| Code | First open, ms | From its own copy, ms | Key to paint p99, ms | Worst in a merge, ms |
| --- | --: | --: | --: | --: |
| 38992134, profiled | 3,943 | 3,596 | 155 | 230 |
| 38992134 | 2,601 | 1,948 | 2,992 | 213 |
| With all that was kept below but the last row, profiled | 5,526 | 4,514 | 149 | 157 |

The worst gap was the second run's stall, which is fixed. With nobody typing, a profiled first open of 1,755 ms went like this:

| Part | ms |
| --- | --: |
| Starting the page, until the first chunk | 290 |
| Decoding 255,000 edits, a third of it inflating | 322 |
| Filing them | 248 |
| Receipts, storage, messages, collecting garbage and waiting | 450 |
| Putting the text in order | 224 |
| Building the text, and mounting the editors | 166 |

Copying the story's bytes once would take under 10 ms, so the hardware is not the limit. The time goes on cold code, and on cache misses among half a million small objects.

| Change | Alone | Kept |
| --- | --- | --- |
| Store receipts once for each write, and not for each page | Medians of three: 2,028 to 1,942 ms, and from its own copy 1,489 to 1,246 | Yes |
| Copy ASCII of up to 160 bytes without a `TextDecoder` | 1,942 to 1,845, and 1,246 to 1,322. The profile had 39 ms in those calls. | Yes |
| Both of those, in five more turns | 1,990 to 1,742, and 1,498 to 1,395 | |
| Decode pages on a worker | 1,742 to 1,837, and 1,395 to 1,446 | No |
| Compare marks' positions before their ids | No change in the profile | No |
| Read 300 marks in a slice, and not 1,000 | The same work. A slice had taken 15 to 25 ms, where 5 was meant. | Yes |
| List a field's changes without filtering every mark | It removes a task of up to 22 ms that ran four times a second. Not timed afterwards. | Yes |

Single opens of the same code ranged from 1,371 to 3,098 ms, so **none of those differences is beyond the noise**.

I expected the worker to save 280 ms. It took about 270 off the page's thread and put 150 back: 83 to receive rows, 38 to find their authors again, and 28 to post pages.
With idle cores it might still gain 5%, which is not worth 200 lines and a second thread. It is the commit "Decode a long story's pages on a worker", and the next one removes it.

Opening the story while the editor's script loads was not tried. The review must be listening before a catch-up ends, or it cannot say what changed while the user was away.

A large gain needs fewer objects: spans and pieces in typed arrays, as in Java, or pieces that are made only when they are read.

Last, b56a2f64 ran once each way at a scale of 0.2, with 30 real laptops on the same four cores, at a load of 30 to 40. Every copy was equal. The marks made no clear difference.

| Marks | First open, ms | From its own copy, ms | Key to paint p99, ms | Worst in a merge, ms |
| --: | --: | --: | --: | --: |
| 4,000 | 1,270, missed | 752 | 38, missed | 98 |
| 0 | 1,123, missed | 880 | 43, missed | 117, missed |

## A backlog is still merged in slices

In that profile 40,000 edits took 2.8 s of the page's thread: 0.8 to decode and place them, and 1.9 for CodeMirror to take their changes. Merging in bulk would mean ordering the text and
building the document again, which are the last two rows above, or about 390 ms in one task. A key may wait 100. So it was not built, and fifty backlogs stay slow in a browser.
A slice places edits for 5 ms, but takes about 17 with the editor's part. If the worst key in a merge misses on a quiet machine, try a shorter slice first.
