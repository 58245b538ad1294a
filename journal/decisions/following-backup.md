# A backup that follows the cluster, and one that keeps its bytes

`backup --follow` appends an ordinary backup of the difference to one file, twice a second, and a restore merges those parts.
Backups and restores check each story against its digest and move its bytes as they are, on every node and processor at once.

## The problem

Every backup was a whole one, so a lost site took hours of work with it, and the restored wire listed a killed item without its kill.
A whole one was slow too. Each story made a trip through the core thread and was built into a replica, one at a time on each node.
A restore built and encoded it again on one thread, and all of it passed through one thread's gzip.

## Following

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Who drives it | The follower polls, so no node can wait for it. | Nodes that push need a queue, an address and a key for the other site. |
| What has changed | Each node keeps the digests of its last 20,000 written stories. A follower without a valid cursor lists that node's shards once. | Comparing buckets as anti-entropy does: with a thousand stories being typed into, most differ in each round, and a bucket has hundreds. |
| Which edits | Those after the version that the folder has. If two homes agree on the digest, one gives them from memory. Otherwise it is a quorum read. | A quorum read each time would wake every passive home twice a second. A subscription to each story would too. |
| The order | Each round is a `BackupRun` over a source that seems to have only the difference. So the rules for sign-offs, the feed and archivings exist once. | Independent streams from each triple could leave a sign-off without its words. |
| The folder | One file that only grows, of parts that each have a checksum, and that is replaced by a rename. | With RocksDB, or a file for each round, a plain copy can catch it between two states. |

The price of the fourth row is that one triple with two homes down stops the whole folder, and raises the alarm.
A home that hangs between a poll and its fetch delays one round by 15 s. A restart of the follower lists all digests again, at about 45 bytes a story from each home.

With 210 light laptops on three nodes, over loopback, the lag was read once a second. It was 0.5 to 1.0 s in calm, and at most 1.5 s while one node
was paused and resumed, and another killed. All 133 stories then had the same digests as in a whole backup. What following costs a key was not measured.

**Wrong guesses.** I first took a version to say what the folder has. But a cloned laptop's edits can be replaced by others under the same ids,
and the folder would have kept the wrong ones for ever, under the right digest. So a request also has the checksum of what is held.
I also meant to store digests in the backup. They are sums under a key that must stay secret, so it stores a SHA-256 of each.

## Speed

The floor is one read, one check and one write of each story. These are CPU seconds for 100,000 typed stories, 403 MB with
unpacked tails, on three nodes. The machine's load was 120 to 210 on 32 cores, so they are high, and wall times say little.

| Part | CPU, s | Threads that share it |
| --- | --: | --- |
| Backup: the nodes read and check | 12 to 17 | Three on each node |
| Backup: the nodes' HTTP and JSON | 2 to 4 | Two on each node |
| Backup: the command, without its JIT | 8 | Several; only the file's write is serial |
| Restore: digests under the new key | 11 | All processors |
| Restore: reading the file three times | 3 | One |
| Restore: writing | 5 | One for each node |
| Restore: RocksDB's flushes; compactions | 6; 6 | At first one each, for all nodes together |

The last row was a surprise: RocksDB's pools belong to the process, and not to a store. A restore now enlarges them.
Gzip stays as the frame, for its checksum and for old backups, but no longer compresses.
A backup reads by id, and not in the refill's ranges, since it must compare two homes' listings anyway and ranges leave out stories with a log.
The changes were not timed one by one.

`bench backup --stories 100000` took 62 s to back up, 26 s to restore and 380 s with search, at low priority under a load of 160, before the last tuning.
The full size has not been run.

Search is not in the backup. Indexing took ten times as long as the restore itself, so that alone decides the time "with search".
