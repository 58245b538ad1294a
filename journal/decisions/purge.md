# A purge is one filter at the store's door

A purged story is deleted, and its sign-offs are blanked where they lie, in a form that keeps their checksums. One rule, `Erasure`, is applied to all that a node writes, to its reads of the wire, to backups and to restores, so no road has to know of purges.

## The problem

An independent tester, who tried 0.3.0 as a buyer would, deleted a name, killed the item and archived the story, as the manual said. A new customer's feed still had the name in three headlines, and it stayed on three disks and at the follower.

The story's own edits are the easy part. Headlines and reasons are also in the story's ledger and in volumes of the feed's log. A volume is shared by all stories, its positions are customers' cursors, and its homes compare checksums of its contents.

## The options for the feed

None of the first three was built. They were ruled out by reading.

| Option | Why not |
| --- | --- |
| Encrypt each story's sign-offs, and throw the key away | It does nothing for what is stored already, and the keys would need replication and backups of their own. |
| Copy the volume to a new one without the words | Every cursor names steps of the old volume. |
| Blank the words on all homes at once | A home that is down would come back with other contents under the same ids, which is what a forgery looks like (R5). |
| **Blank them, and keep the checksum** | Chosen. |

A blanked statement ends with a seal: a number that is added to its checksum, so that the sum is the old one. Each copy can be blanked at any time, and digests, votes and the follower's sums go on agreeing. The remains are still covered, so damage still shows.
The seal also has the old weight, because a volume is full by weight. Without that, a blanked volume would no longer be full, and readers would never leave it.

## Which sign-offs

Our first plan was to list them in the order, by time and by proving their versions against the successor. A correction that was on its way would then have lost its headline, and a long version is stored only as a hash, which proves nothing.
Now a sign-off names the story that its words came from. That needs no list and no clock, and the filter also catches one that arrives late. Older records name none, so they go with any purge in their line.

## The story itself

Its checksum cannot be kept, since it is compared at every step. So its digest is deleted, and the core never loads or reserves it again. A repair counts it as copied, or a shard would wait for ever on a home that has yet to sweep.
The audit's lines on changes came from the edits, so the command saves them apart first. It reads the history as `archive` does, which works for a story that no node can load.

## Files

Deleting leaves the bytes in RocksDB's tables, in the journal's records and in Lucene's segments. So the sweep empties the journal, compacts the whole store, and merges away the index's deletions.
Compacting only the story's ranges would be cheaper, but would miss a volume of a shard that has since moved away.

## `grep`

Looking at the text with its tombstones misses a name that was mistyped and corrected. Skipping tombstones freely finds any name in a long deleted passage. So it replays.
We expected one replay with insertions first to find every past text. A test against all past texts failed at its first seed: keys merge into one edit, and stamps do not order two people's keys within a burst. It now looks after every key, and replays twice. That is exact for one author, and for edits over ten seconds apart.

## The oracle

`StoredWords` reads a stopped node's folder as a thief would. `PurgeTest` first runs it on a disk that still has the words, and demands all ten kinds of marker. That disk then returns while another node is refilled from it.
No seed of the simulator purges.

## One trial by hand

Six nodes with TLS had 2,276 stories and a follower, while six laptops typed ten keys a second each. The machine's load average was about 70 on 32 cores, so the times are only upper bounds. Each includes the command's own start, of 3 to 5 s.

| Step | Time, s | Saves meanwhile: p99; worst, ms |
| --- | --: | --- |
| `grep` of the 4 MB backup | 4.7 | |
| `purge` of a line's first story | 16.8 | 426; 530 |
| `purge` of its second with one node paused, which exited with 1; and again | 27.0; 10.6 | 232; 397 |

No save was refused. Afterwards `StoredWords` found nothing on any disk, in the follower's folder or in `archivings`. Nothing larger was timed, so what compacting a year's store costs the saves is not known.

`PurgeTest` failed once on full processors. It ran `status` in a way that threw at the first exit status of 1, instead of waiting for the refilled node. It now waits for 0.
