# Opening the big story in a browser

In a crowd, a row of transactions now names other authors' bursts once and not in each stamp, and
the browser touches less memory as it loads. The median first open fell from 1.9 s to 1.25, so
**the target of 1 s is still missed by a quarter**, and 4b94e7e is still faster.

## The problem

`bench browser` had opened the story in 0.9 s, and now took 1.4 to 2.4. We suspected the
[sentence marks](sentence-marks.md), but their scan starts only once the editor is up, and a profile
of an open hardly shows it. The cause was [transactions](transactions.md). Each of the story's
bursts is one, and so needs a stamp. Among more than 16 authors every stamp named four more bursts,
which undid [an earlier saving](opening.md#opening). A story typed by 30 laptops at a time had
171,000 stamps with 445,000 entries, where 150 laptops had once left 92,000 entries.

## The changes

- A stamp names none of a crowd if no burst has come since its author's last. Before transactions
  that edit had no stamp, so it says as much as it did then. Naming less can only add a mark.
- The browser keeps stamps in chunks of integers, and the frontier without maps.
- It asks for chunks ahead, since a page reads its socket only between slices.
- It builds the text without a `TextDecoder`, so Latin text takes a byte for each character.

They were timed only together. The review and the sign-off are unchanged.

## The figures

`./quillhouse bench browser --nodes 3 --runs 1 --seconds 12 --warm-up 2`, on virtual machines of 32
cores whose hosts had other tenants. Rows with the same letter took turns on one machine. The four
runs after the changes were on two other machines. The last two carried timing marks, and in the
third the host withheld 68 s of CPU.

| Code | Machine | New to the browser, ms | From its own copy, ms | Key to paint p99, ms |
| --- | --- | --- | --- | --- |
| 4b94e7e | A | 1,166, 974, 891 | 952, 776, 682 | 26, 28, 28 |
| Before (7c464969) | A | 2,223, 1,892, 1,565 | 1,877, 1,448, 1,114 | 40, 31, 29 |
| **After** | B, C | 1,110, 1,098, 2,103, 1,255 | 922, 1,051, 1,588, 1,112 | 28, 26, 33, 27 |
| 4b94e7e | D | 1,703, 906, 920 | 1,095, 809, 762 | 3,639, 187, 30 |
| After, and waiting 30 ms for a catch-up | D | 1,919, 1,262, 1,161 | 1,548, 1,428, 938 | 199, 199, 30 |

So a first open takes 1.4 times as long as at 4b94e7e, where it took 1.9 times. In D's first two
rounds every key was late by about the same time, in both versions. We take it that the machine's
clock was being set: a key's due time is passed to the browser as a time of day.

The last row (cd97b2b5) applied a stored copy's catch-up before mounting the editor. It showed no
gain, and was removed.

## Where the time goes

The open of 1,255 ms, from marks in the page:

| Step | ms |
| --- | --: |
| Loading the script, checking the token, opening storage, the first chunk | 254 |
| Downloading, decoding and filing 195,000 edits | 583 |
| Putting them in order | 235 |
| Building the text, mounting the editor, painting | 183 |

The profile is flat: no function has a tenth. There are half as many spans again as at 4b94e7e,
since a stamp starts one. What is left to try is Java's way: pages that go into the history with no
object for each edit, and a walk that joins spans. A fast path for short varints and larger chunks
of integers changed nothing that we could measure, and were not committed.
