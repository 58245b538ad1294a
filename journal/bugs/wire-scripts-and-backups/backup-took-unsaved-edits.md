# A backup during a fault could take unsaved edits for saved

**How it showed.** A reviewer found it by reading. If two homes answer `backup` but cannot reach
each other, it soon reads their disks, as for [a large story](large-story-failed-every-backup.md).
A restore then calls all of that saved.

**Cause.** It took every edit that was on either disk.

**Fix.** It takes two disks that are the same, or else reads all three and takes what two have.
`archive` and `history` still take both disks, since they must work on a ruined story.

**Test.** `HistoryReaderTest`, on hand-made disks. No test cuts real nodes apart for this.

**Cost.** If no node gives a story, one home is down and the other two differ, `backup` waits and
then fails, naming the story. It may need memory for four copies of the story.
