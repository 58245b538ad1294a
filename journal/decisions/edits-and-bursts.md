# Steps, bursts, and the bytes that carry them

Every character inserted or deleted is a numbered *step* of its author, and what an author had seen
is recorded once for each burst of typing, not for each key. One codec writes edits as rows for live
typing and as compressed columns for storage, which makes a keystroke 7.7 bytes and the big story
1,483 kB.

[Transactions](transactions.md) have since raised that size to 1,559 kB, which misses the target of
1,500.

## The problem

Three needs pull against each other. A keystroke on a train should cost a few bytes, and the big
story (2M characters typed by 150 people) at most 1.5 MB. Replicas cut and join edits differently,
yet versions and checksums must agree. And the desk wants to know afterwards *when* words were
typed, and whether two fixes to one quote were made without either person seeing the other's.

## Everything is a step

An author numbers *steps*, not edits: one for each character inserted or deleted, one for a field
change. So any edit can be cut anywhere, a resend that half overlaps is trimmed, a version is one
count for each author, and a checksum is a sum over steps that knows nothing of batches.

It also lets a server join keystrokes after the fact. A keystroke that continues its author's last
span extends it in place, whoever typed in between. The spans stay in a valid order because a
continuation depends only on the step before. A forward delete is the exception, since its next
target may have arrived after the span began; those are not joined. Taking that check out is caught
by `HistoryTest`. The big story's 225,000 bursts and offline keys come to 134,085 edits.

## Causality for bursts, not keystrokes

| Option | Why not |
| --- | --- |
| A version with each edit | 150 entries for a keystroke. |
| The exact frontier with each edit, as in a hash graph | With 150 live typists nearly every keystroke has new parents, so no two would join into a run. |
| A Lamport time sent with each edit | It orders field changes but cannot show concurrency, and one forged time wins a field for ever. |
| **A stamp on each burst** | Chosen. |

The first three were rejected on paper, not built. A *burst* is a stretch of one author's typing.
Its *stamp* holds a time, and the frontier of the bursts that this author had seen: those that no
other seen burst follows. That is usually one entry. Those entries are real prerequisites, so
Lamport time is derived by each replica and never sent. The price is precision: having seen the
start of a burst counts as having seen it, and a burst lasts up to ten seconds. `CausalIndexTest`
checks that, for whole bursts, the stamps say exactly who had what. The page's review [goes
further](merge-review.md#two-misses-that-tests-found).

## One codec, two layouts

An edit is written once, into eleven named columns. For live typing all columns are the same stream;
for storage they are kept apart and deflated. So there is one reader and one writer to keep in step
with the TypeScript port, not two of each.

With 150 typists on one stream, a batch of one keystroke averaged 7.7 bytes: 19.0 for the first of a
burst and 7.1 for the rest.

The big story, merged with 40,000 offline keys, by column:

| Column | Raw | Deflate | Huffman only |
| --- | --: | --: | --: |
| text | 2,055,943 | **854,435** | 1,119,934 |
| target steps | 240,430 | **225,125** | 224,842 |
| authors | 133,045 | **114,912** | 114,261 |
| target authors | 131,404 | **111,486** | 111,167 |
| sizes | 124,209 | 90,413 | **86,133** |
| saw steps | 115,449 | 54,452 | **45,134** |
| heads | 134,085 | 45,102 | **39,739** |
| times | 117,035 | **4,272** | 15,735 |
| saw authors | 117,031 | **135** | 14,823 |

Plain deflate throughout gave 1,502 kB, just over. Level 9 took nine times as long on the heads and
saved 5 kB in all. Turning *off* the search for repeats in three columns of scattered numbers saved
19 kB and some time: **1,483 kB**, against 1,757 kB for gzipped Yjs, which keeps no deleted text,
times or causality. The stamps are 50 kB of that. That is flattering: one replica typed this story,
so each stamp names only the one before, which the codec guesses. Real concurrency costs about two
bytes more for each entry.

**Pages cost more than a snapshot.** On our own generated story, one snapshot is 1,472 kB, 19 pages
of weight 256K are 1,536 kB, and 73 pages of weight 64K are 1,712 kB. Each page spells out its 150
authors and starts deflate afresh. Packing a 64K page took 5 ms.

## Decompression bombs

A reader is given a limit on a batch's weight (about one for each character), and refuses columns
that would inflate to more than four times it before allocating anything. Our first idea was to
bound them by the worst honest case, but that is a crowd of 128-byte names and would have let a
small message claim forty times its weight. Instead the *writer* falls back to rows for such a
batch, where every byte claimed is really there.
