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
Of 20,000 random rewordings of these documents' prose, 30 got other splices than before the pairs. That was not repeated after the second fix.

**Second fix.** A tester of that fix found that a pair can be wrong where comparing words was right. "Ward 1: Lee leads" was paired by
its letters with the next ward's row once Lee led there, and on three nodes the note went with it. So a stretch that is not too long is
also compared uncut, and is left so if that changes fewer letters. Leaving it uncut on a tie too was tried, and was far worse.
These are the random tables, of 400 with under 30 rows, in which a note changed rows:

| Rows, with random leaders and figures | At first | With pairs | Now |
| --- | --- | --- | --- |
| `Countyb: 2 0 3 1 1 0` | 11 | 0 | 0 |
| `Yb: Labour 0 1 3 2` | 315 | 0 | 2 |
| `Ward 2: Lee leads by 1617` | 0 | 56 | 0 |
| `Countyb has 2323 votes. Wu leads by 68646.` | 0 | 27 | 0 |
| `District 2: Cole 55372, Roe 79137` | 0 | 129 | 5 |
| `101 Cole 9878 59241` | 103 | 64 | 63 |
| `Lee 15, Kim 51` | 40 | 41 | 40 |

**Test.** `TableDiffTest`. Its fuzzer was also run with 40,000 seeds.

**Cost.** Eight hostile pairs of texts, of 4 million characters and more, took up to 2.4 s in a heap of 160 MB, where giving up had taken
under 0.1 s. On three nodes of a busy machine, a PUT of all new figures took 0.9 s for 3,143 rows, 2.3 s for 20,000 and 7.7 s for 110,000.
A large table now gains two spans of history for each new figure, as a small one always did, and not one copy of its text.
On three nodes, a tally of 3,000 rows with two new figures each grew by 0.54 MB a PUT, where it had grown by 0.24 MB. The robot got 403
from its 259th PUT on, since its share was used up, and never 413. Before, it got that from its 574th. Sent back to back to one node,
its PUTs got 503 for the memory that they borrow from about the 23rd, and not the 46th, and were all saved when they were sent again.
The second fix may take another 50 million comparisons. It added up to a second to tables whose words change too.

**Still open.** The five tests named here are expected to fail.

- Rows with no name or number of their own cannot be told apart, as three nodes showed (`inRowsThatHaveNoNameOfTheirOwn`). One sentence of over 10,000 words and
  spaces is replaced whole, as before.
- A row that has only a number can be paired with a neighbour that takes on its words, if the table is too long to compare uncut, or that
  changes no fewer letters (`inALongTableOfSuchRows`). It looks like a ranking in which two names have changed places.
- The second fix gives up right pairs if rows take on phrases of their neighbours that have more letters than their names
  (`inNamedRowsThatTakeOnTheLongPhrases…`). A tester of it saw a note on Iowa land on Utah, on three nodes, as it did before both fixes.
  In 400 random tables of up to 20 rows like `Iowa: 363 41785 too close to call`, a note changed rows in 363 at first, in none with pairs,
  and in 107 now. With rows like `Ohio: Labour gain 20077 50` it was 336, 0 and 6. The second fix was kept, since neither is worse than
  at first, and numbered rows were without it. Trusting a pair whose rows begin with the same unique word was not tried.
- After 50,000 changes, rows are replaced whole, several at a time, and after 60,000 all the rest is one change. That bounds a
  PUT's memory (`inOneWithOver50000NewFigures`).
- A row that changes places is deleted and typed again, since no edit moves words. A note in it stays behind (`inRowsThatChangePlaces`).
