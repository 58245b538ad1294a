# The editor

The editor is CodeMirror 6, which draws only what is on screen, with the replica on the page's own
thread and no framework. A key is painted within 24 ms at p99 among 150 typists, but a story that is
one huge paragraph misses the target of 32.

## The problem

The page must keep up with 150 typists in 2M characters, work with no network, and never say "Saved"
wrongly. Apart from the text it is a few dozen elements. Options marked "not built" were only
reasoned about.

## Figures

`./quillhouse bench browser --nodes 3 --runs 1 --seconds 12 --warm-up 2`, old and new in turn:
headless Chromium with no GPU, on 32 cores (AMD EPYC) that ran nothing else. The story in paragraphs
and the story as one paragraph ran side by side, each with its own nodes and 150 typists. A run has
only 120 keys, and 80 in the merge, so its p99 is nearly its worst. The old code's first run gave no
figures: in one paragraph the browser fell too far behind, and in paragraphs it was cut off after
72 s.

| Milliseconds | Target | Before (6c7cd52) | After (0bf80dd) | One paragraph, before | One paragraph, after |
| --- | --: | --- | --- | --- | --- |
| Opens, new to the browser | 1,000 | 951, **1,102** | 901, 801, 810 | 956, **1,120** | **1,105**, 929, 965 |
| Opens, from its own copy | 1,000 | 801, 998 | 599, 576, 587 | **1,214**, **1,251** | 677, 632, 579 |
| Key to paint, median | | 10, 11 | 11, 10, 11 | 193, 189 | 22, 20, 20 |
| Key to paint, p99 | 32 | 23, 29 | 24, 24, 22 | **500**, **592** | **47**, **41**, **37** |
| Key to paint, worst | 100 | 25, 34 | 25, 26, 24 | **506**, **654** | 61, 46, 44 |
| The same while 40,000 edits merge | 100 | 27, 23 | 26, 25, 40 | **1,254**, **1,222** | 42, 39, 51 |

In paragraphs every target is met, though we had hoped for a first open of 700 ms. **In one
paragraph p99 is still missed**, and so was one first open. Alone and with 30 s of typing, 3d531b2
had opened in 968, **1,028** and **1,084** ms, and from its own copy in 823 to 888, with a p99 of 26
to 27.

Earlier runs, with `--warm-up 5`, were on a machine that other work had overloaded four or five
times. They missed the targets for opening and for p99.

| Milliseconds | Target | 7d783b4, one run, load 137 | 4bd85a9, median (worst) of three, load 158 |
| --- | --: | --: | --: |
| Opens, new to the browser | 1,000 | 2,143 | 2,621 (2,773) |
| Opens, from its own copy | 1,000 | 1,347 | 1,571 (2,298) |
| Key to paint, median | | 24 | 30 (30) |
| Key to paint, p99 | 32 | 51 | 61 (90) |
| Key to paint, worst | 100 | 99 | 84 (126) |
| The same while 40,000 edits merge | 100 | 43 | 62 (72) |

A throwaway script that typed 100 keys at a load of 87 saw a median of 12 and a worst of 23, with
the page's thread 44% busy. It timed from the key's arrival in the browser, not from when it was
due, so it flatters. In a profile of opening, applying edits is about half of the script time,
decoding a fifth, and building the editor a tenth. [twin.md](twin.md) says what was done about that.

## The replica is on the page's thread

In a worker it would leave more of each frame free, but the editor and the replica would each be
behind the other, and positions between them would need a second merge algorithm. Not built. Instead
they change in the same task, and all long work comes in slices of 4 or 5 ms.

Feeding a whole story to CodeMirror as changes is slow, so a story that is new to the browser gets
its editor when it has arrived. The first version gave up waiting after 1.5 s, and so made a slow
open slower: 7.0 s, against 3.1 s when it waited (both under a profiler, load 98 and 167). It now
waits 4 s if the download is moving, and 1 s if not.

## One paragraph

The generated big story was at first a single paragraph, and key to paint was 177 ms (worst 339).
CodeMirror keeps a paragraph as one string. We first gave the benchmark's story paragraphs, and
later came back. `QUILLHOUSE_JAVA_OPTS=-Dquillhouse.oneParagraph=true` gives it none.

Showing some spaces as line breaks would be quickest, but undo, copy and Find would each have to see
through it. Not built. Instead, with 150 typists and 80 keys of our own, one run a row, on a machine
at a load of 150 to 280:

| Change, on top of those above it | Median, ms | What the profile then showed |
| --- | --: | --- |
| None | 186 | Half the time was copying the paragraph, once for each remote key. |
| Copy it once for a batch | 68 | Chromium shaped the 22,000 characters that were drawn anew at each key. |
| Invisible marks, at which shaping stops (762ebf2, removed) | 57, 63 | Laying those characters out again, for every batch. |
| Draw 2,000 characters beyond the screen and not 10,000 | 42; without the marks, 45 | The text on screen wrapped anew twenty times a second. |
| Keep what is hidden when it changes | 39 to 45 | One copy of the paragraph for each batch and each key, which stays. |

The last two have no setting, so `vite.config.ts` patches four expressions of CodeMirror, and fails
the build if one has gone.

Looking also showed the caret drifting 150 px a second, since CodeMirror holds only a paragraph's
start still; `scroll-anchor.ts` holds a character on the screen. **Its test then found that the
narrower margin had broken the page:** after a long paste elsewhere, the paragraph's estimated
height grew to 33 million pixels. That is the fourth patch.

## A crowd

A throwaway script added 1,200 connections to the 150 typists, each with a caret, and 45 to 135 of
them moving in a second. The page showed all 1,352 people. A move costs each watcher about 80 bytes,
so presence came to 4 to 11 kB/s, beside 4 to 5 for the edits. No connection was dropped.

Finding who was on screen took 9% of the page's thread, in tasks of about 10 ms (load 370), since it
looked up every caret's position. It now looks up the characters on screen, by identity. At a load
of about 200 the thread was then 36% busy without the crowd and 41% with it, and a key's median was
26 and 25 ms. The list showed the first 200 names and had no way to the rest, so it can now be
searched.

## Holding the text still

It looked free, since CodeMirror anchors the scroll position itself, and the first test passed. A
screenshot of the big story showed the caret 190 px from where it had been put.

- Lines were 31.35 px high and scrolling goes by whole pixels, so each line added above lost a third
  of one: 5 px in 4.4 s. At 32 px it is 0.
- The story's header scrolled with the text, in an element around the editor. CodeMirror anchors
  such an element only while it has the keyboard, so the text would have jumped for anybody reading
  with the focus elsewhere. The header is now slotted into CodeMirror's own scroller.

## Undo

CodeMirror's history maps the user's steps over others' changes, which is all that is needed to undo
only one's own edits. Undo by identity would have to track characters that come back with new ids;
not built. But the history adds everything that others do to one record. For a batch of 35 keys, in
Node at a load of 115:

| Places changed since the user's last edit | 0 | 10,000 | 100,000 | The undo that follows |
| --- | --: | --: | --: | --: |
| As it comes, ms | 2.1 | 1.9 | 13.4 | 17 |
| **With an empty undo step every 20,000 changes, which starts a new record** | 2.2 | 2.3 | 2.0 | 122 |

Half an hour of watching a hot story would have taken a quarter of the thread, and rising. The price
is one slow undo, and that redo ends at an empty step.

## Setting refused edits aside

An author's steps apply in order, so a refused edit holds up all later ones, and undoing it only
adds more. The way out has to forget them.

- **The whole copy goes**, and is fetched again. Keeping the saved part would mean replaying the log
  without some steps, on which a lost acknowledgement may have let others build.
- **Other tabs would have put it back**, as they do when the browser empties their storage. So the
  story's record in the browser counts the times that it was set aside, and a tab that finds the
  count raised stores and sends no more.
- **The file comes first.** A page is not told whether a download was kept, so removing is a second
  button. It does nothing if any tab has stored a key since the file was made, which is checked in
  the same transaction.

## Smaller choices

- **Styles under the content security policy.** CodeMirror writes a `<style>` element, except in a
  shadow root. A nonce would be frozen into the service worker's copy of the page, and so be no
  nonce. The editor is in a shadow root.
- **Carets are a layer over the text**, not widgets in it, so an input method's word and the
  spelling checker are left alone. At most 24 are drawn.
- **The service worker answers from its cache first.** On a train a request hangs more often than it
  fails. The price is one old page after an upgrade.
- **The tests cut a real socket**, with a SOCKS proxy for each browser. The page is told nothing, as
  in a tunnel, and the same proxy plays a load balancer.
