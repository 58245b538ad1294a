# Anti-entropy: how homes find what they missed

Every second, each home compares one digest for each shard with the other two homes, narrows any
difference to a bucket and then to stories, and pulls those stories. The same round serves repair,
catching up after a restart, copying a shard and handing one over (R12).

## The problem

A home misses edits whenever it is down, paused or cut off. Copies must match within five seconds of
a heal, including stories that nobody opens again. A node holds about 100,000 stories, of which few
changed while it was away, so the cost has to follow the differences and not the number of stories.

The [trials before the design](engine.md) showed how easily this goes wrong. After a silent cut of
30 s, Cassandra took 13 s to make all copies complete, and BookKeeper had not done so after 10.8 s.
Neither noticed a rolled-back disk. Our own prototype took 0.8 s, but it resent from the writer's
memory, so a writer's crash would have left the homes unrepaired.

## The options

Only the last was built in Quillhouse. The others are reasoned, apart from the trial figures above.

| Option | Verdict |
| --- | --- |
| The sender remembers what each home missed (hinted handoff) | The hints die with the sender, and say nothing about a disk that was wiped or rolled back. |
| Repair a story when it is read | A story that nobody reads would stay on two disks for ever. |
| Each home reads its peers' logs from an offset | Needs a log that is kept as long as the longest outage, and a second mechanism for an empty disk. |
| Exchange every story's version | 100,000 entries a second for each node, nearly all equal. |
| A Merkle tree of hashes | The right cost, but each write has to hash its way up to the root. |
| **Sums of digests: shard, 64 buckets, stories** | Chosen. A write adds its change to two sums, and equal shards cost one number to compare. |

## How it works

Each write stores the story's digest under its shard and bucket ([storage](storage.md)).
`ShardDigests` keeps the sums in memory, and a start adds them up without loading a story. Each
digest is weighted by its story's id, or the same edits in two stories could cancel out. The
checksums under it are keyed with the cluster's secret, so that a laptop cannot aim for a collision.

`AntiEntropy` only pulls; the peer runs rounds of its own. A story that differs is fetched over an
ordinary subscription, as a laptop would fetch it, so there is no second transfer protocol. A round
also starts at once when a connection returns, and every 100 ms for a shard that is catching up.

A round that ends proves one thing: this disk now has everything that the peer's had when the round
began. Restart, copying and handover differ only in which peers they need that proof from (R11,
R14).

## What we measured

| Case | Result | Source |
| --- | --- | --- |
| 30 machines, with power cuts and partitions | Copies matched within 2.6 s of every heal | [fault runs](../runs/fault-runs.md) |
| 3 nodes with 100,000 stories each (`bench aged`, one run) | Matched 385 ms after a heal; 2.8 s at a load average of 185 | `docs/performance.md` at efbf1d5 |
| Refilling a wiped node with 100,000 stories (one run) | 65 s | [memory](memory.md) |

## What went wrong

- **The first limits suited a refill and not a restart.** A restarted home lacks only a story or two
  in each bucket, so its time goes in round trips. It listed 4 buckets at once, then 32 (7f2aa5b),
  and now 128, and it fetches 256 stories at once where it fetched 32 (e67395c). We did not measure
  these changes one by one: see [restarting](restarting.md).
- **A wiped node copied 3,403 stories to get 2,000**, because it asked both peers for the same
  bucket at the same time. A bucket that is coming from one peer is now left for later with the
  other.
- **The proof outlived the disk that it was about**, which could give a stale read. It now ends with
  its connection: see [stale votes](stale-words.md).
- **The simulator hardly needed anti-entropy at first.** With it switched off after start-up, 2,000
  seeds passed, because open stories repaired themselves. `IdleAntiEntropyTest` now catches that
  planted bug (`anti-entropy-only-at-start`).
