# After a restore, a repeated `archive` misplaced the corrections that laptops brought back

The new story's first edits are now dated by the old story's last edit, not by the order. So a repeat makes the very same edits,
provided that the old story is the same.

**Found by** a tester of the operator's tools.

**How it showed.** A story was archived after the backup, and corrected in its successor. After the restore the operator repeated
the command, as the guide says. The laptop returned, and the story read "He was guilty. The court rose.not adjourned".

**Cause.** The order's time was part of the author's id. The repeat wrote the same text under other ids, so the corrections had
nothing to go with.

**Test.** `RepeatedArchiveTest.correctionsInASuccessor…`.

**Cost.** History shows the text as carried on at the time of the old story's last edit. An `archive` that an earlier build left
half done needs `--again`.

**Still open.** If the old story changed between the backup and the archiving, the repeat has another text, and so other ids.
`soTheyDoIfTheStoryHadChanged…` is expected to fail. If the laptop returns before the repeat, its corrections make a story of
their own, and the command takes the next id. It now says so, and `soTheyDoIfTheLaptopReturnsFirst` is expected to fail. In both cases only the words around a correction could place it, and
[that is a guess](../../decisions/archiving.md#options).
