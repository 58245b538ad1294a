# Archivings in files that the gossip only names

Every node still knows every archiving, but packed into about 100 bytes, and the gossip carries only the latest thousand and the names of immutable files with the rest. A node that lacks a named file takes nothing from that peer until it has copied the file, so the rule that no reply overtakes an order (R10) stays as it was.

## The problem

`archive` is the only cure for a full story or a court's ban, and was [refused at 8 MB of orders](../bugs/wire-scripts-and-backups/archive-ran-out.md): 11,000 to 50,000 stories. Five other things grew with their number. Each admin's request wrote all of them to disk twice and sent them to every node.
The core copied them all at each change of any order. Each count of a list read every archived story. And `archive` and each round of the follower fetched the whole list from every node.

## The options

| Option | Verdict |
| --- | --- |
| A ledger for each line, in the story's shard | Planned the day before, and not built. It alone has no bound on one node. But every check becomes a quorum read, also on the core and for a kill, and a rebuild can then lose an archiving, which today it cannot. Each of 20 callers would be a new way to reopen a story. |
| Gossip only the changes, and compare digests on each new connection | Not built. Replies must be held while two nodes reconcile, and every restart in every test would take the new path. |
| One table in a mapped file | Not built. The core could wait for a page, and a flipped bit in an id would open a story. |
| **Immutable files named by their hash, and a packed table on the heap** | Built. Names are ordinary entries that only grow, so merging needs no new rule. Below a thousand archivings the messages and `orders.json` are as before. |

## How it works

- At 4,000 loose entries a node writes them to a file, in two copies, and only then names the file in their place. That is also the migration: a start with more does the same, and equal maps give equal files.
- The first message that names a file has its bytes. So a node that is connected fetches nothing, and no link is cut.
- A node that was away closes each link whose gossip names a file that it lacks, and copies the files by HTTP. To the protocol that is a cut, which it already survives. It takes all the files in one step, since half of a line could name the wrong successor.
- A node that has lost both copies of a file keeps the name, and so stays cut off. If no node has the file, the cluster waits for a restore. That is stricter than for `orders.json`, where nobody can tell what is missing.
- A line's stories share a position, so the table has 256 parts with a digest each. `archive` asks for one part, and the follower for those that have changed. 0.1.0 kept a line only within one shard, and such a line widens the parts.
- A count keeps one bit for each document, and looks again only at the parts that have changed.

Purges stay in the gossip, and inherit its bound of about 50,000. Archivings are refused at a quarter of the heap.

## The oracle

`FiledArchivingsTest` has three nodes take orders, write, hear, copy, crash and lose files at random. A plain map says what each must know. `ManyArchivingsTest` does the same with real nodes that were away, wiped or robbed of the files, and demands that the first answer is a refusal.
It caught a planted filing that forgot a later entry, in five of six seeds. `old-stores.test.ts` adds 50,000 archivings to the stores that f886e63a wrote.

## Timing

Three nodes on a quiet machine of 32 cores, with ids of 20 characters, by [this program](archivings-in-files.java.txt). Each row is one run, and the first had a busy host, so only its heap and its refusal compare.

| Code | Archivings | Counted heap, MB | Two nodes are ready, s | An empty node refuses the last story, s | `archive`, s | `backup`, s |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 45,000 | 117 | 8.1 | 5.8 | Refused | 10.9 |
| After | 45,000 | 54 | 1.2 | 1.5 | 2.3 | 4.3 |
| After | 1,000,000 | 147 | 7.8 | 14.4 | 3.4 | 16.3 |

So an archiving takes 97 bytes, and a million add 6.6 s to a node's start, which repacks the table ten times. A run with two million was cut off by the time that we had allowed, and is not measured.
The follower and a restore still hold every archiving as objects, and were tried only with 30,000.
