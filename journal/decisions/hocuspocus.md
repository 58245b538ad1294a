# Against Hocuspocus, and why we wrote our own CRDT

We wrote our own CRDT and server instead of using Yjs and Hocuspocus, because in our trials Yjs
split people's words and Hocuspocus lost keys that it had reported as synced. Quillhouse gets a key
to the last screen of a crowded story sooner, but on more cores, and it **holds fewer laptops for
each core that it is given**.

The harness is in [trials/rivals](../../trials/rivals), so every figure for a rival's speed can be
measured again. Ours are from the commits named, which are older than [the second voting
round](forged-ids.md). They are also older than [the corrections](../runs/benchmark-corrections.md) that
gave both systems the same load. [Later runs](busy-batching.md), on equal terms, have 1,047 laptops
for each of our busy cores and 843 for Hocuspocus.

## What a newsroom could use instead

Before the design we gave three servers the big story (2M characters), with each typist making 6
keys a second. Each was one process, on a shared 32-core machine.

| Server | Seen p50 at 150 typists | Seen p99 | Typists at which it breaks | After `kill -9` |
| --- | --: | --: | --: | --- |
| Hocuspocus 4.8, with SQLite | 5.7 ms | 36 ms | 450 | Lost "synced" keys in 20 of 20 trials, up to 58, until the typist came back |
| y-websocket | Most keys never arrived | | 100 | Stores nothing |
| ShareDB 7 | 2.3 s at best | 3.4 s | Under 150 | Not tried |

Hocuspocus's times are from a quieter spell than the rest; on the busy machine its p99 was 135 to
256 ms. It was clearly the best, so it became the rival that we measure against. Its slowest keys
fit its encoding the whole story on its one thread at each save and open, which is why our snapshots
are [pages](pages.md). ShareDB's driver was not kept.

## Why not a published CRDT under our own replication

| Need | What we found |
| --- | --- |
| Words stay whole when people type at the end of one line | In 300 trials, Yjs split a run in 49%, Loro in 53% and Automerge in 42%. [Our tie rule](tie-rule.md) split none in 5,000. |
| A hostile client cannot make copies differ | Two forged pairs of origins made real Yjs replicas diverge. |
| Many authors at one position | For 100,000, the best library took 17 s and three took over 60 s. We take [about 0.2 s](data-structure.md), warm. |
| An editor that keeps up with the big story | Yjs's CodeMirror binding took 48 ms for each update. |

The price is two implementations, in Java and [TypeScript](twin.md), that must agree byte for byte.
And with a cold JVM we are slower than the best library at replaying and loading.

## The crowded story: we are faster

`bench hot` at 3d531b2 and Hocuspocus took turns on one quiet machine, with 150 typists, three runs
each.

| | Quillhouse | Hocuspocus |
| --- | --- | --- |
| Seen p99, ms | 8.5, 9.5, 8.1 | 37, 78, 43 |
| Server processes | 30 | 1 |
| Cores used | About 6 | About 1, saturated |
| Keys a second, for each typist | 4.5 | 6 |
| Before a key is shown | An fsync on two nodes | Nothing is stored |
| Who counts as having seen it | The last of all the laptops, each with a real replica | Two probes that hold no document |

**This is not like for like.** The cores and the key rate favour us, and the last two rows favour
Hocuspocus. The two also use different generators and stories. We have not run both at one key rate
on equal cores.

## Many small stories: we missed

This is the most laptops that are held at a seen p99 of 100 ms, under the rival's own load
(`bench capacity --load yardstick`). Our target was 2,500 for each busy core, twice Hocuspocus's
figure.

| System | Laptops held | For each core given | For each busy core |
| --- | --: | --: | --: |
| Hocuspocus: one process, on loopback | 1,250 | 1,250 | 1,250, at 93% busy |
| Quillhouse at 2e9a955: 3 nodes of one core, on separate machines | 2,250 | 750 | 1,296 |
| Quillhouse: 3 nodes of one core, on loopback on a busy machine, three searches | 750 to 1,500 | 250 to 500 | 460 to 640 |

Hocuspocus, run straight after that last row, did not hold its 1,250 either (p99 213 ms). Every key
of ours is sent to three nodes and fsynced on each, where Hocuspocus relays it once. A node's
profile was flat, so we know of no single fix. What we have in return is that more nodes hold more:
30 held 16,800 laptops of our own `desk` load.

## Hocuspocus alone

One process pinned to two cores, with SQLite on disk, on a shared machine at a load average of 3
to 34. Times are medians of the runs, in ms.

| Load | Runs | Seen p50 | Seen p99 | Worst run's p99 |
| --- | --: | --: | --: | --: |
| Big story, 150 typists | 6 | 5.7 | 36 | 105 |
| Big story, 300 typists | 6 | 20 | 117 | 305 |
| Small stories, 1,250 connections | 3 | 6.6 | 52 | 57 |
| 1,375 connections | 3 | 79 | 363 | 388 |
| 1,500 connections | 3 | 146 | 345 | 2,153 |
| 1,750 connections | 2 | 219 | 2,409 | 3,335 |

With 150 typists it opened the big story in 857 ms. A reporter with 40,000 offline keys was caught
up in 943 ms, and stalled the others for 136 ms. That stall is about as long as [ours](backlogs.md),
of 70 to 205 ms.
