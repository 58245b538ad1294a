# Three things that the operations guide said were not so

**How it showed.** Nodes could start empty while `restore` first read its file. After `archive
--again` the first new story stayed open, with the words that were to be left out. A PUT that called
itself UTF-16 got 200.

**Cause.** `restore` hid each `node.json` only after that read. `--again` replaced one order and
made no other. Nothing looked at the charset.

**Fix.** `restore` hides them first, and puts them back if the file is bad. `--again` archives the
first new story too, and says so. A PUT gets 400 if its charset would give another text. The guide
also says now to repeat `archive` after a restore, and what an empty PUT does.

**Test.** `BackupTest.noNodeCanStartWhileARestoreFirstReadsItsFile`, the end of
`ArchiveTest.aVandalsEditsAreLeftOutAndEverybodyElsesGoOn`, and
`HttpPutTest.aBodyInAnotherCharsetIsRefused`.

**Cost.** None.
