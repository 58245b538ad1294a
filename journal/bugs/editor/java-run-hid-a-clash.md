# A Java laptop that went on with its own run hid a clash

A Java laptop now names nearby words in its stamps, as a browser does. Before, a sentence that nobody saw
could lack its mark.

**How it showed.** `clash-marks-model.test.ts` failed once in a long search, with `SEED=1089741565` and
`RUNS=30000`. Another 101,000 scripts did not show it, so it would fail fewer than one ordinary run in a hundred.

**Cause.** Ben's Java laptop gets Cleo's "not", and adds to its own run while Ana deletes that word. Going on
with a run makes no new stamp, so the history says that Ben never had the word. The review takes the delete of
a word that the other side never had as harmless. A browser stamps again after a pause.

**Fix.** The review cannot mend it: the history is that of a browser which really lacked the word. So before
an edit, a Java laptop looks 400 characters each way for words that it has not named, and stamps if it finds
any (`UnnamedWords`). A run of single keys looks once a second, since nobody reads faster. A stamp that names
more shows fewer edits as unaware of each other, so ordinary typing gets no new marks.

**Test.** `LaptopNamesNearbyWordsTest` checks the stamps. `clash-marks-model.test.ts` checks that such stamps
give the mark, with a TypeScript stand-in for the rule, and its oracle again has no exception.

**Cost.** Typing on beside a colleague makes a stamp each second, where it made one in ten. A stamp in a crowd
can name 16 authors, where it named 4. An edit in a new place visits up to 512 pieces, and a delete twice that.
Speed and size were not measured. No format changed.

## Further away in a long sentence

Both clients still hid the clash if the words were in one sentence but over 400 characters or 256 pieces away.
The review now calls a delete harmless, as one of words that the other side never had, only within that reach
(`StampReach`). "600 characters", in `clash-marks-model.test.ts`, is its test.

**Cost.** Such a sentence is also marked if the other side really never had the words. Deleted text between the two
counts towards the distance. Having every key look 8,000 characters each way would have cost twenty times the search.
