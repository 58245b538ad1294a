# A restore merged two rows, or put a figure under another heading

**Found by** an independent tester.

**How it showed.** Restoring part of a deleted row joined it to the next. Restoring one cleared cell put its figure under Share.

**Cause.** A restore typed the selected characters again where their tombstones lay, without the tabs and the line break around them.

**Fix.** Clearing a cell keeps its tabs. A part of a deleted row brings back the whole row. A row whose tabs or line breaks a restore changes must be left exactly as it was, and if the
columns have changed since, so must its table. Otherwise the restore is refused.

**Wrong guess.** The first rule compared the rows' widths. The random test broke it in 226 runs, by adding one column and deleting another. The rule now compares the tabs' ids.

**Test.** `restored-rows.test.ts`.
