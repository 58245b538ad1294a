# Winning back the cost of transactions

`TreeWalk` treats a typist's stamped spans as one chain, and a long story's stamps grow by an eighth
at a time. That brings memory back under 16 MB and takes 40% off putting a story in order, but **the
size on the wire is still missed by 22%, and loading by 14%**.

## The problem

[Transactions](transactions.md) gave every burst of the big story a stamp, since `bench text` types
each as a paste. A stamp starts a span, so there were 195,000 and not 132,000. Live memory became
16.2 MB and loading about 40% slower. The walk then lost its stack (582dd97), and 30% more.

## The walk

A span that begins with the step after its parent's is that parent's oldest own child, so it stands
where it would if the two were one. Times are ms of CPU, each the best of 25 loads in a new JVM, in
three alternating rounds on an idle virtual machine of 8 cores.

| Walk | Building the order | A node's `TextSnapshot` |
| --- | --- | --- |
| Before | 30.9, 31.8, 26.8 | 42.3, 40.4, 32.1 |
| **Spans joined** | 18.4, 18.7, 17.8 | 23.6, 25.6, 23.1 |
| Joined, and reading each span's children ahead | 18.4, 17.3, 18.6 | 22.7, 22.1, 23.4 |

We had blamed the stackless walk's lack of reading ahead. Adding it gained too little to keep, and
was not committed. Decoding the history takes 37 to 43 ms, and is now the larger part of a load.
The browser's walk cannot join spans, because each of its pieces names one burst.

## The size

`bench text` held the size of one batch to the target, but a node sends [pages](pages.md). It now
reports both. These are the columns of the generated story, each deflated apart in its best way.

| Column | As 90 pages, kB | As one batch, kB |
| --- | --: | --: |
| Text | 851 | 770 |
| Where each edit goes | 337 | 332 |
| Whose edit it is | 177 | 176 |
| Sizes | 123 | 120 |
| Heads, stamps and first numbers | 156 | 110 |
| Authors' names, spelled out in each page | 154 | 2 |

The first four come to 1,488 kB as pages, so no cheaper stamp can reach 1,500. Choosing deflate's
strategy for each column took about 2% off and changed no format. The rest needs pages that share
their authors and are at least eight times as large, packed off the node's thread. That was not built.

## Against the rivals

One run of `bench text --yardstick` on that machine. Rivals run cold, so compare the cold column too.

| Case | Cold | Warm | Best rival | Target |
| --- | --: | --: | --: | --: |
| Replay a trace, ms | 115 | 20.1 | 93.9 | 23.5 |
| 40,000 edits as a batch, ms | 53 | 15.2 | 131 | 26.2 |
| The same one by one, ms | 124 | 17.8 | 549 | 54.9 |
| Load, ms | 398 | 94.5 | 166 | 83, missed |
| Tally, ms | 155 | 20.6 | 215 | 21.5 |
| 100,000 authors in one gap, ms | 599 | 225 | | 200, missed |
| Memory when received live, MB | | 15.3 | | 16 |
| Size as one batch, kB | | 1,518 | 1,757 | |
| Size as pages, kB | | 1,827 | 1,757 | 1,500, missed |

## One delete, one change

A delete over 80,000 pieces once reached a watcher as 140,000 changes. `ChangeCoalescer` had already
made that one in Java, and so in `laptops` and `tail`. The browser still gave the editor a change for
each edit. It now joins a delete with the deletes just before it that it touches.
