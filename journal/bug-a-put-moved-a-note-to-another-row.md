# A PUT of new figures moved a colleague's note to another row (partly open)

A PUT now pairs a table's rows by their names before it compares words. A text that is too long to compare is cut at such pairs,
and is no longer replaced whole.

**How it showed.** A tester of the core typed "(recount)" after rows' names offline, while a robot put new figures. In a tally of 900
rows, all the notes landed after the last row. In 200 rows of small scores, 27 of 198 landed in a neighbour. In a story of 51,000 lines,
two new figures at its ends had all of it typed again, and a word that had been deleted came back.

**Cause.** Rows that all differ were one stretch. Over 20,000 words and spaces, or 100,000 sentences, a stretch was replaced whole. Below
that, the shortest edit matched digits and spaces across rows, and gave up the names. A tab did not end a word.

**Fix.** `SentencePairs` pairs sentences that alone have the same text, the same letters or, for rows, the same beginning, and keeps
the longest series of pairs in order. `TextDiff` cuts there if the pairs are at least half of a stretch, or it is too long to compare.
Of 20,000 random rewordings of these documents' prose, 30 got other splices than before.

**Test.** `TableDiffTest`. Its fuzzer was also run with 40,000 seeds.

**Cost.** Eight hostile pairs of texts, of 4 million characters and more, took up to 2.4 s in a heap of 160 MB, where giving up had taken
under 0.1 s. On three nodes of a busy machine, a PUT of all new figures took 0.9 s for 3,143 rows, 2.3 s for 20,000 and 7.7 s for 110,000.
A large table now gains two spans of history for each new figure, as a small one always did, and not one copy of its text.
So a tally of 3,000 rows with two new figures each comes to [5 million](bug-junk-stopped-every-put.md) after some 400 PUTs, by arithmetic.

**Still open.** The two tests named here are expected to fail.

- Rows with no name or number of their own cannot be told apart, and are compared as before. So is one sentence of over 10,000 words and spaces.
- After 50,000 changes, rows are replaced whole, several at a time, and after 60,000 all the rest is one change. That bounds a
  PUT's memory (`inOneWithOver50000NewFigures`).
- A row that changes places is deleted and typed again, since no edit moves words. A note in it stays behind (`inRowsThatChangePlaces`).
