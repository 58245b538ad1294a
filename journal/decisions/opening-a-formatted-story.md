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
It has yet to run at full size on a quiet machine. If opening misses there, the next step is to decode pages on a worker.
