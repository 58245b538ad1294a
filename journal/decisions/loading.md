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

## Run again, on a busy machine

Naming a crowd once in a row of transactions (f44ae08d) left the sizes as they were: 1,518 kB as one
batch, and 1,827 kB as pages. The times below are of bf623485, on a shared machine of 32 cores, in ms.
The rivals ran minutes earlier, under another load, so these runs do not replace the idle one above.
They do show that its replay and tally were met narrowly, and may be missed elsewhere.

| Case | Load 26 | Its target | Load 54 | Its target |
| --- | --: | --: | --: | --: |
| Replay a trace | 23.8, missed | 13.3 | 19.2, missed | 18.8 |
| Load | 110, missed | 78.5 | 166, missed | 91 |
| Tally | 26.7, missed | 12.9 | 23.0, missed | 14.6 |
| 100,000 authors in one gap | 317, missed | 200 | 397, missed | 200 |

A run just before, with the generated story and no rivals, took 65 ms to load and 147 ms for the one
gap. So the machine's state counts for more than the misses do. Profiles of both cases found nothing
cheap to remove: no method has more than 7% of either.

| Loading | Share, % | 100,000 authors in one gap | Share, % |
| --- | --: | --- | --: |
| Plain edits into the logs | 26 | Placing each in the tree | 25 |
| Transactions of several edits, and other edits that need objects | 17 | Ordering the siblings | 22 |
| Reading the columns | 12 | A new log for each author, and its edit | 22 |
| The walk, and building the tree | 31 | Decoding | 17 |
| Reading the text | 10 | Reading the text | 8 |

## One delete, one change

A delete over 80,000 pieces once reached a watcher as 140,000 changes. `ChangeCoalescer` had already
made that one in Java, and so in `laptops` and `tail`. The browser still gave the editor a change for
each edit. It now joins a delete with the deletes just before it that it touches.
