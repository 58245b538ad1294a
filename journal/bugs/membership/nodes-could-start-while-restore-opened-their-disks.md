# Nodes could start after `restore` was killed while it opened their disks

It now renames each `node.json` before it opens any disk.

**Found by** a tester of the promises.

**How it showed.** `restore` was killed just after its first write. All nodes then started as an empty desk, and a second `restore`
was refused. That was possible for 1 to 1.5 s with 30 nodes.

**Cause.** It renamed the files only once it had found that no node had run.

**Test.** `BackupTest.norWhileItOpensTheNodesDisks`.

**Cost.** A folder that is [known to be used](../wire-scripts-and-backups/restore-took-a-used-folder.md) is refused with nothing renamed. In any other whose nodes
have run, a command that is killed in that time leaves `node.json.until-restored`, to be renamed by hand.

**Limits.** A command that is killed before it has renamed them has written to no disk, and nodes can start as if it had never run.

## That let two restores into one folder

**How it showed.** A tester of this fix paused one `restore` just after its renaming, and started another, which took the disks. The
first then failed, and gave the files their names back while the second was still to write. Nodes could have started on half a restore.

**Cause.** Only the disks' locks had kept a second command out, and they now came after the renaming.

**Fix.** The command first locks `restore.lock` in the cluster's folder.

**Test.** `BackupTest.aSecondRestoreIsRefused…`.

**Cost.** One empty file.
