# `init` and `up` overwrote the keys of a cluster that had lost its `cluster.json`

Neither command overwrites a key now. A folder with keys is refused, unless it is unfinished and has never run, and then
its keys are moved aside.

**How it showed.** By reading, and then staged. A folder without `cluster.json` got a new `cluster.key` and `ca.key` if it had a
stray file `unfinished`, or if its `nodes` had been moved to their machines. Nothing else has `ca.key`.

**Cause.** [That file](a-stopped-set-up-spoiled-its-folder.md) was deleted only after `cluster.json` was written, so a crash
could leave both. A second command that lost a race could leave it too. And only `nodes` counted as part of a cluster.

**Fix.** `unfinished` becomes `cluster.json` by one rename, and the loser of a race deletes its own. The keys and `desk.id` count
as part of a cluster, and go to `abandoned-N` with the nodes. A folder with [`has-run`](../wire-scripts-and-backups/restore-took-a-used-folder.md) is refused.

**Test.** `ClusterFolderTest`. No test stages the crash or the race.

**Cost.** To begin again in the same folder, one must empty it.

**Found by** reading the code. A developer then staged it.
