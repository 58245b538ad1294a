# Opening the big story in a browser

In a crowd, a row of transactions names other authors' bursts once and not in each stamp, and the
browser loads pages with no object for each edit. A first open takes 0.93 to 0.99 s on one
machine, which just meets the target of 1 s, and 1.07 to 1.78 s on two others, which **misses** it.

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
since a stamp starts one. A fast path for short varints and larger chunks
of integers changed nothing that we could measure, and were not committed.

## The second round

- A batch is decoded into rows of integers, `EditRows`. While nobody watches the text, `RowLoader`
  files a page's rows directly. It leaves to the usual path any edit that is not a delete or an
  insert of ASCII, so **a story in another script gains nothing from it**.
- The index of pieces keeps its buckets unsorted, and the lowest branches are built along with the
  pieces. Each spares a pass of cache misses.
- Slices share a `MessageChannel`, the progress bar moves ten times a second, the word count does
  not branch, the text's font is asked for early, and the word segmenter is made on first use.
- A node that first had to read the story from its disk answered after 1.1 s. By then the editor was
  mounted, and the open took 11.6 s. A connected page that has had no refusal now waits its 4 s.

They were timed only together, with the same command. The rows of E took turns on one machine.

| Code | Machine | New to the browser, ms | From its own copy, ms | Key to paint p99, ms | Worst in a merge, ms |
| --- | --- | --- | --- | --- | --- |
| Before (59634689) | E | 1,880 | 1,337 | 29 | 61 |
| **After** | E | 1,235, 1,068 | 913, 871 | 27, 32 | 91, 62 |
| **After** | F | 1,778, 1,175 | 1,307, 864 | 29, 29 | 82, 102 |

The last run missed the merge's 100 ms. On E, two more runs before and one after had not ended in
150 s, where a run takes 62. Their logs were lost, and we do not know why. So the comparison rests
on one run before, which was slower than the first round's runs of nearly the same code. On a busy
machine, in six pairs of opens side by side, the page's CPU time fell by 9 to 30% in four, and rose
by 4 and 10% in two that met a stall of the machine.

In one profile of a first open, decoding took 125 ms (52 of them to inflate), filing 137, ordering
333,000 pieces 189, and mounting 76. About 150 ms pass before the first chunk. In Node, the old
loader took 456 ms cold and 190 warm, so much of the cost is the compiler and the heap warming up.
Not tried: decoding in a worker, more than two chunks in flight, and making pieces only when read.

## On a quiet machine

At ff23640c, three runs at full size on another machine of 32 cores met every target. A first open
took 931, 987 and 980 ms, and one from the browser's own copy 867, 902 and 893 ms. Nothing was run in
turn with them, so the difference from the runs above is probably the machine's. Those runs are in
[trials/results/browser-opening](../../trials/results/browser-opening), as `rows-*`.
