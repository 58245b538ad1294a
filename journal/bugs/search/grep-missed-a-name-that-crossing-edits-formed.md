# `grep` missed a name that crossing edits formed

**Fixed for the words as they are asked for, and [open](../../../docs/known-issues.md#losses-leaks-and-wrong-answers) for their other endings.** Ben and Cy each corrected one letter of a name while Ana, offline, typed into its middle. Their laptops showed the name, but `grep` did not print the story, so it was never purged.
`grep Manning` also printed a story that had only "man", so the check after a purge never came clean.

**Found by.** The author of `grep`, and an independent tester.

**Cause.** `grep` replayed the edits in two orders, and a laptop may have had any order that the stamps allow. For the second, English stemming takes "Manning" for a form of "man".

**Fix.** `PossibleTexts` looks for the letters among the tombstones, and asks the stamps whether a version can have shown just those. It passes over at most 64 runs between two letters.

"Manning" cannot be told from "running" except by its capital, and search ignores case. `grep` must find what search finds, so it still prints that story. It says on stderr which stories have only another ending, and words in quotation marks must have their own, as in a search.

**Test.** `PastWordsTest` notes every text that any of three laptops shows while their edits cross, and demands that each is found.
