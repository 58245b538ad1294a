# A large transaction's turn on the core

What depends only on a transaction's own parts is worked out a message at a time as they come in,
and the rest of the node hears of a transaction once and not for each part. The longest turn for
500,000 edits fell from between 0.3 and 1.7 s to about 0.1 s, but **it is still one turn, and other
stories' keys wait for it**.

## The problem

Three transactions of 500,000 edits held a key in another story for 1.7 s ([quotas](quotas.md)). We
sampled the stack in every long turn of six real nodes in one process. There were four causes.

| Cause | Remedy |
| --- | --- |
| Admitting made about ten passes over the parts, two of them for checksums. Even an empty pass takes 25 ms, since the parts are not in the cache. | `MeasuredParts` adds up checksums and sizes as the parts arrive. Two passes are left: the prerequisites, and the entries. |
| Each part went into two trees, and told the log, the readers and the meters for itself. | A list, and one call for each transaction. |
| A part that builds on its own transaction was looked for by a binary search among the objects. That alone took 1.1 s, and we had not guessed it. | The search is in an array of ints. |
| A transaction that was offered again was compared with the saved one in its last turn. | Each part is compared as it arrives, since saved steps never change. |

The list had been [tried for backlogs](backlogs.md#with-a-core-for-each-typist), and gained nothing
there. Here the trees were a third to a half of a turn.

## The result

The longest turn on any node, in ms of its thread's CPU, which leaves out the collector. Each
transaction has 500,000 edits of one character. Before and after ran side by side, three times, on a
machine with a load of about 30 on 32 cores.

| Transaction | Before | After |
| --- | --- | --- |
| Scattered deletes, in a new JVM | 310, 387, 357 | 94, 92, 76 |
| Scattered inserts, through a guest | 345, 280, 400 | 133, 102, 126 |
| Inserts beside its own earlier ones, with a reader on a guest | 1,723, 1,689, 3,523 | 139, 101, 373 |
| The deletes again, once they are saved | 216, 199, 256 | 18, 19, 27 |

A home has three such turns for each transaction: admitting, logging and saving. Warm, each takes
about 45 ms. We did not measure a key's wait on real processes again. `LargeTransactionTest` counts
the reads of the parts and the calls, and no time.

## What was not built

Slices for those three turns. Admitting could be staged outside the replica, but saving could not:
the `History` would hold part of a transaction between turns. Every read, sign-off, acknowledgement,
snapshot and dispute would then have to know how much of it to hide, and one that forgot would show
half an edit. A lower limit on parts would bound every turn, but deleting all of the big story is one
honest transaction of well over 100,000.

Relaying an unsaved transaction to a home that lacks it also still encodes all of it in one turn.
