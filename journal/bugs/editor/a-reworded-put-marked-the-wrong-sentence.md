# A PUT that reworded several sentences had the wrong one marked

A PUT now replaces heavily reworded sentences together, so that a colleague's change to any of them marks them all.

**Found by** the writer of [the fix for retyped passages](retyped-passage-is-marked-at-its-end.md), by reading, and then counted.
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

**A second fix.** "Smith was not at the bank on Monday." became "Jones was at the bank on Monday. Smith says that he stayed away." The
old sentence was paired with the one about Jones, and only that was marked. Now a sentence that mostly stays is joined to a reworded neighbour
if it has lost a name of four letters, or any word of five, to it. The first two tests of `RewordedPutTest` fail without that.
It costs what the first fix does, in a few more PUTs. Each row is 5,000 PUTs, made of sentences of these documents:

| The PUT | Splices differ from before | Missed, before | Missed, after |
| --- | --: | --: | --: |
| Adds a sentence | 0 | | |
| Changes a word, and adds a sentence beside it | 170 | | |
| Changes a word, and replaces the next sentence | 262 | | |
| Takes a longer word out, and puts it in a new neighbour | 4,092 | 4,168 | 76 |

"Missed" means that the word's delete is in another splice than the middle of the new sentence.

A tester confirmed the fix and its cost on real nodes. Offline, Ana changed 12 to 15 in "Police said 12 people died in the fire on Monday in
Leeds." A PUT made that "Officials said 12 people died in the fire on Monday. Police in Leeds have opened an inquiry into its cause."
Before the second fix her 15 was merged in place. Now the 12 stays, the text ends in "cause15.", and both sentences are marked
(`RewordedPutTest.aFigureThatStaysKeepsItsPlace`, expected to fail). The fix was kept, since the old bug left a wrong sentence with no mark.

**Still open.** If the new form has none of those words ("The accused says that he stayed away"), or is not next to the sentence that shares
more, only that one is marked (`RewordedPutTest`, expected to fail). That looks exactly like a corrected name and an added sentence. Replacing every
row of differing sentences whole would end it, but a colleague's correction to any of them would then be marked and no longer merged, and a
script's tally would be marked whole. So it was not built.
