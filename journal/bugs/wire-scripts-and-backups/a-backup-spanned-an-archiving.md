# A backup had a successor, and not its archiving (partly open)

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** A story was archived during a backup, and its successor corrected and signed off. After a restore, repeating `archive`
made a second successor. That one had the wire items and the retracted words, and the correction was in a story of no importance.

**Cause.** A backup wrote the archivings first, and its second look ignored those that were made after it began.

**Fix.** The file now ends with each later archiving whose successor it has. One whose successor it lacks is left out as before,
so that its story's text stays readable until the operator repeats the command.

**An attempt that was undone.** Failing the backup at any new archiving was simpler, but a desk that archives often would have had no backups.

**Test.** `BackupRunTest.aStoryThatIsArchivedMeanwhile…`.

**Cost.** It is a part of backup format 3. `backup` holds the ids of all stories that end in a dot and a number. The archived story
may have been copied before its last edits. Repeating `archive` then says that it already carries on with other text, and changes nothing.

**Still open.** A story is archived during a backup, its shard is copied, and `archive --again` is run before the backup ends.
The orders then name only the second successor, which the file lacks, so both are left out. A tester showed that on three nodes, by
pausing the backup twice. After the restore the story was open, with its old text and both sign-offs. The first successor was open too,
with the correction and no sign-offs. Repeating `archive` passed over it, said so, and carried the old text on. Without `--again` all was right.

`ArchivedTwiceMeanwhileTest.soItIsIfTheStoryIsThenArchivedAgain` is expected to fail. No fix was tried. The backup could fail when it has
a successor whose own archiving it leaves out, and which nothing in the file ties to a story. Until then, take a new backup after `--again`.
