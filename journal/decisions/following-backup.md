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

A restart of the follower lists all digests again, at about 45 bytes a story from each home.

With 210 light laptops on three nodes, over loopback, the lag was read once a second. It was 0.5 to 1.0 s in calm, and at most 1.5 s while one node
was paused and resumed, and another killed. All 133 stories then had the same digests as in a whole backup. What following costs a key was not measured.

**Wrong guesses.** I first took a version to say what the folder has. But a cloned laptop's edits can be replaced by others under the same ids,
and the folder would have kept the wrong ones for ever, under the right digest. So a request also has the checksum of what is held.
I also meant to store digests in the backup. They are sums under a key that must stay secret, so it stores a SHA-256 of each.

## Shards and nodes that do not answer

At first, one triple with two homes down stopped the whole folder, with the kills that other triples went on saving. And a home that hung between a poll
and its fetch cost a round 15 s.

Now a round leaves such shards behind, and its part names two moments. What that can break is just what a rebuilt shard can: a ledger without its line in the
feed, or a volume after a gap. So `restore` gives the new cluster the order to repair its wire, and no rule for sign-offs was added. The price is that
the restored wire answers 503 until every sign-off has been read. That was not timed at full size.

| For a node that hangs | Verdict, by reasoning |
| --- | --- |
| A shorter timeout | A large story or a slow link would never arrive. |
| Asking a second home too | It still waits 15 s if two hang, and sends each large story twice. |
| **Wait only while the node answers pings** | Chosen (`NodeWatch`). A ping may take 300 ms, and twice the slowest of the last ten seconds. |

## A try at breaking it

Six real nodes ran scripts that wrote, restricted, released and killed stories. The follower was killed four times at random. One node lost its disk and was killed
again 2 to 4 s into its restart. One home hung, then two of one triple, and then a node died and was replaced. The folder was copied with `cp` while in use.
Each copy was restored, and compared with what had been acknowledged before the moment that it named. This was one run, and nothing was missing or open.

| The folder was taken | Acknowledged changes before its moment | Lag, s |
| --- | --: | --: |
| With one home hung for 3 s | 194 | 0.2 |
| With two hung for 9 s | 230 | 9.3 for their shards, and 1.5 for the rest |
| After all six nodes were killed | 378 | 0.5 |

The second also had three kills from after its first moment. Reading the code found two bugs, which are fixed:

- **A merge passed over damage.** It stopped at a part that had been damaged on the disk, and then appended the newest parts. So the folder named the latest moment
  and lacked what lay between. Now the follower stops, and its next start copies that again (`FollowedFolderTest`).
- **A backup took a damaged story.** One that failed its digest was loaded instead, and no load checks that. Now it is verified first (`RangeCopyTest.norIsItGivenToABackup`).

I read the commit journal and saw nothing wrong. The independent check then found that it replayed across a gap.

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
