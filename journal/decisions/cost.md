# Cost follows characters and pieces, not steps

A delete is now kept, weighed, checksummed and applied as a range, so its length costs nothing, and
only real characters take room on a node or in a client. A fuzzer searches for the valid edits that
take the most time and memory for each byte; what it found is fixed, and [story
shares](story-shares.md) bound what is left.

## The problem

A delete of a million characters is five bytes, and takes a million steps. Nearly everything was
kept or done for each step, so a security review could kill nodes and hang browsers with a few
kilobytes.

One case, on three nodes' real replication code: 131,072 letters, deleted 300 times, and then one
emoji.

| | Before (609bd5a) | After (f10d250) |
| --- | --: | --: |
| CPU, ms | 2,089 | 43 |
| Allocated, MB | 736 | 12 |
| Kept, MB | 466 | 0.6 |

## What changed, and the options

| What cost by the step | Chosen | Not chosen |
| --- | --- | --- |
| A slot for each step, in the characters, the tombstones and both indexes of pieces | `CharacterSlots`: 128 or more steps in a row that are not characters take one slot | An offset in each span, which is 4 bytes more a span and a search for each piece read (reasoned). A gap of 32 (2572181): people backspace that far, and loading took 96 ms against 84. |
| One emoji tripled all of its author's characters | Chunks of 4,096, each with its own width | Refusing the emoji. Every guest must take it once it is saved, so no refusal protects them (reasoned). |
| A delete weighed its length, so 150 deletes of one passage made thousands of pages | It has a fixed weight of 13. `History.steps` says whether anything was applied, as the weight no longer does. | Refusing deletes beyond a multiple of the text, which the review suggested. It would refuse the 150th honest person (reasoned). |
| The checksum mixed each step | A sum whose terms cancel along a delete, in either direction, so that it takes four hash mixes however long it is | A geometric series. Modulo 2^64 it has collisions for every key, and modulo a prime it would not add to the other sums (reasoned). |
| A repeated delete visited every piece | Java remembers the ranges that long deletes covered. The editor remembers at most 8 deletes of a piece, and skips pieces that have 8, with path compression. | One delete for each user: an attacker's repeats would still have to visit every piece to find that out (reasoned). |
| "Are these all characters?" read a bit for each | Long runs are listed, and searched | |
| A laptop looked at every author for each key that it offered | It looks at its own | |

## The fuzzer

`quillhouse fuzz` mutates short *recipes*, which are loops of editing actions, and keeps the most
costly for each measure. It does not mutate bytes, since that would nearly always make a batch
invalid, and a costly input repeats one thing thousands of times. It divides by the bytes sent, and
also by *plain* bytes, before deflate. Deflate alone gives a thousandfold, so only the second shows
work that grows faster than its input. Nodes charge a sender by weight for that reason.

It found three faults that nobody had reported.

| Fault | Before | After |
| --- | --: | --: |
| The editor began a piece wherever the width of characters changed. Bytes kept for each byte sent, at worst (two searches, with different seeds): | 117,003 | 5,049 |
| A node tried a thousand held edits again at each step of the author that they waited for. MB allocated: | 3,332 | 121 |
| The review carried each of thousands of overlapping moves into all later ones. Seconds: | over 30 | 7 |

The last is now bounded: of the text that one user has cut, the review follows at most 256 sentences
with a clash to their new place. Beyond that a [cheaper rule](sentence-marks.md#too-many-moves)
takes over, which marks more.

### The worst ratios

Recipes of 512 K weight, seed 2, two or three minutes for each part, on a machine with a load of 30
to 80. Times are rough, and the editor's "after" includes the sentence review, which the old code
lacked. The old code had to be limited to 40M steps a recipe. Its figures are lower bounds: its
browser managed 12 tries, and its nodes' search missed the case above, which keeps 23,000 bytes for
each plain byte as the search counts them.

| Worst, for each plain byte | Before | After |
| --- | --: | --: |
| Three nodes: ns of CPU | 10,815 | 6,364 |
| Three nodes: bytes allocated | 2,736 | 3,635 |
| Three nodes: bytes kept | 200 | 159 |
| Java laptop: ns of CPU | 41,252 | 848 |
| Java laptop: bytes allocated | 18,498 | 272 |
| Java laptop: bytes kept | 2,027 | 21 |
| Editor: ns of CPU | 344,309 | 18,129 |
| Editor: bytes kept | 103 | 273 |

| Worst, for each byte sent | Before | After |
| --- | --: | --: |
| Three nodes: ns of CPU | 222,075 | 188,382 |
| Three nodes: bytes allocated | 191,011 | 122,977 |
| Three nodes: bytes kept | 3,374 | 3,372 |
| Java laptop: ns of CPU | 88,628 | 37,643 |
| Java laptop: bytes allocated | 42,550 | 25,746 |
| Java laptop: bytes kept | 4,887 | 547 |
| Editor: ns of CPU | 7,392,678 | 364,695 |
| Editor: bytes kept | 29,069 | 4,626 |

Five minutes with seed 3 found somewhat worse: on three nodes 10,840 ns and 3,739 bytes allocated
for each plain byte, and 3,427 bytes kept for each byte sent; on the Java laptop 445 allocated and
50 kept for each plain byte. In the editor it found the review's hang; 200 seconds more after the
fix gave 462,962 ns and **5,229 bytes kept for each byte sent**, the worst of any part. The most
costly inputs are now deflated emoji, tiny fields, and chains of authors that each wait for a save.
A new author costs the editor about 5 KB, mostly for the list of what it had not seen.

## The price

`bench text` is no larger: 14.4 MB loaded against 14.5. Its times were too noisy to compare on that
machine, so we took the least CPU time of its cases in alternating runs, in ms.

| Case | Before (ad5545e) | After |
| --- | --: | --: |
| 40,000 offline edits as one batch | 7.1 | 7.6 |
| The same, one by one | 14.5 | 15.1 |
| The big story into the reporter's replica | 108.6 | 114.5 |
| The same, a run at a time | 263.6 | 273.3 |
| Load the big story | 83.9 | 87.7 |
| Tally | 21.1 | 21.5 |
| 100,000 authors in one gap | 348.4 | 346.4 |
| 40,000 keys in bursts | 3.8 | 4.0 |
| 40,000 keys, each in a new place | 25.5 | 27.0 |

So the aim of being no slower is missed, by up to 7%. Reading a character now takes one more
pointer. We first blamed these changes for a load that went from 61 to 85 ms. That was the
benchmark's story, whose bursts had become transactions: the old bytes load in 63.5 ms with the new
code.
