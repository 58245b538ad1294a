# A PUT that reworded several sentences had the wrong one marked

A PUT now replaces heavily reworded sentences together, so that a colleague's change to any of them marks them all.

**Found by** the writer of [the fix for retyped passages](bug-retyped-passage-is-marked-at-its-end.md), by reading, and then counted.
In 5,000 random rewordings of two to five sentences, one old word was followed through the PUT's changes. In 438 it landed outside
the new form of its sentence. A colleague's change to that word would have marked only another sentence.

**Cause.** `TextDiff` keeps as many words and spaces as it can. Between reworded sentences it finds little but spaces and "the", so
its pairs drift from one sentence into the next. The review then sees many small cuts, and no retyped passage.

**Fix.** Where several sentences in a row differ, a new one of four words or more that keeps under half of its letters keeps nothing
between its first change and its last. Such neighbours become one change. The count fell from 438 to 19.

**Test.** `TextDiffTest.rewordedSentencesAreReplacedTogether`. The next test there holds that a table's rows are changed figure by figure.

**Cost.** The few words that such sentences had kept become the script's. A colleague's simultaneous change to one of them is no longer
merged in place. It stays at the end of the passage, and every reworded sentence is marked.

**What was wrong with the fix at first.** New digits counted as new letters, so a robot that changed only the figures of rows like
"Utah: Lee 129188, Kim 120904" replaced its whole table. A tester's offline "(recount)" after "Utah" landed in Maine's row, and every
row was marked. Now only new letters count (`TextDiffTest.norRowsThatAreMostlyFigures`). The count of 19 was not taken again.

**Still open.** A new sentence that shares most of its words with the wrong old one is still paired with it
(`RewordedPutTest`, expected to fail). Replacing every row of differing sentences whole would end that, but a script's
tally would then be marked whole for one correction, so it was not built.
