# A Java laptop that went on with its own run hid a clash

**Still open.** No words are lost. A sentence that nobody saw lacks its mark.

**How it showed.** `clash-marks-model.test.ts` failed once in a long search, with `SEED=1089741565` and
`RUNS=30000`. Another 101,000 scripts did not show it, so it would fail fewer than one ordinary run in a hundred.

**Cause.** Ben's Java laptop gets Cleo's "not", and adds to its own run while Ana deletes that word. Going on
with a run makes no new stamp, so the history says that Ben never had the word. The review takes the delete of
a word that the other side never had as harmless. A browser stamps again after a pause.

**Not tried, for lack of time.** A Java laptop could stamp again once a colleague's edit has come. That adds
stamps to every busy story. The review cannot mend it alone without marking every slip that is typed and
taken back beside a colleague, since it cannot tell which kind of laptop made a stamp.

**Test.** `clash-marks-model.test.ts` has the case, as an expected failure. Its model leaves out just that case.
