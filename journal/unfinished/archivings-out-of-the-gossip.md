# Archivings are still in the gossip

`archive` still [runs out at 8 MB of orders](../bugs/wire-scripts-and-backups/archive-ran-out.md). No code was written, so there is no patch. This is what reading the code showed.

## Who relies on having them all

| Who | What it needs |
| --- | --- |
| `AccessPolicy`, on the core and in the router | Whether any story is archived, frozen or unfinished, with no read |
| `ArchivedStories.originOf` and `lineOf` | A story's line, for its sign-offs and its access list |
| `LocalSearch` | Every archived id, to leave out of each query |
| A backup, each round of the follower, `archive` and `cluster recover` | The whole list |
| `Server.applyArchivings` | It copies them all on the core, at each change of any order |

## Two designs

- **Gossip only the changes.** The message no longer bounds them, but every node still holds all, at about 1 kB each by the heap budget's own count. A million would not fit a node's heap. An empty disk would also have to get them all before its first answer (R10).
- **Keep a finished archiving in its story's shard.** All stories of a line share a position, so one internal story for each line has the same homes as they do. The gossip then carries only archivings that are under way, where it must work for a story that no node can load. This is the one that scales.

## How to go on with the second

1. Make the line's record a ledger. A story's access list is already read by a quorum before anybody is served, so read the record with it.
2. Give the gossip a way to forget. Today no key is ever removed, and merging relies on that.
3. Have the indexer mark an archived story as unlisted, as it does a spiked one.
4. Backups then carry archivings as stories. `cluster recover` must treat a lost record as it does a lost list, and close the story until `confirm`. Today a rebuild cannot lose an archiving.
5. The migration copies each order into its record, and forgets it only once all three homes have that.

Purges can stay in the gossip. Each is three short entries, and every node needs them for its part of the feed.
