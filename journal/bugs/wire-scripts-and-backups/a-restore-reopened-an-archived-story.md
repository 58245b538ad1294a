# A restore without the old folder reopened an archived story

**Found by** an audit of the documents.

**How it showed.** A story was archived after the backup, and the operator's folder was lost with the site. The restored cluster served the story to every reader.

**Cause.** Only that folder recorded archivings and purges, though the backup is what is kept safe.

**Fix.** `backup` notes where it wrote. `archive` and `purge` repeat their records beside each such file, in a folder named for the cluster, and `restore` always reads those. A purge also takes its words out of them.
A place that cannot be written gets a warning. We chose whole records over bare orders, since a restore that repeats a purge needs the successor's text.

**Tests.** `OpenRestoreFaultsTest.withoutTheOldFolder…`, which had been expected to fail, and `norAreWordsThatWerePurgedSince`.

**A tester of the fix** restored with an old copy of the folder. Our first version read the records beside the backup only if it found no folder, so the purged name came back (`norWithACopyOfTheFolder…`).

**Still open** for a backup that was carried away before the archiving. [No fix keeps the promises](../../decisions/what-a-restore-cannot-know.md).
