# A restored node without `desk.id` named a new desk

**How it showed.** By reading. Such a node started without a warning, and laptops that reached it did
not bring back their words.

**Cause.** A missing file was taken for a folder from before there were ids.

**Fix.** `restore` adds the line `restored` to `cluster.key`, without which nothing runs. With that
line a missing `desk.id` is an error that says what to copy, for nodes and for `backup`. Refusing every
folder without the file would have stopped older clusters at an upgrade.

**Test.** `JavaLibraryTest.onlyARestoreOfItsOwnDeskIsSentAStoryThatNobodyOpens`.

**Cost.** That line. An older build cannot read such a key.
