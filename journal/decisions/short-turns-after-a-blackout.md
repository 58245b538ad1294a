# After a blackout the shedder's waits go, but the last node's long turns remain

For ten seconds after a blackout the shedder batches deliveries for at most 100 ms, a home that is still copying keeps a laptop's keys, and a node looks for sources only among the peers that share a shard.
**The five seconds are still missed on 30 machines**: the last, slowest node takes up to 8 s to be in sync, and nearly all of that is computing.

## Where the seconds go

[A trace](short-turns-after-a-blackout-trace.patch) recorded each node's first 12 s, on 30 machines with 4,200 laptops and TLS. The load came from twelve `faults load`s, each with a hot story of its own.
This is one blackout of 50b17c63, after which the first load's copies matched in 4.9 s. The nodes began to listen over 2.8 s, and in other rounds over up to 7.8.

| From the node's own listening, until | Median node, s | Slowest node, s | It is mostly |
| --- | --: | --: | --- |
| A fellow home has greeted it | 1.3 | 3.3 | Computing, and waiting for that home to start |
| A fellow home has its start on disk | 1.8 | 4.2 | Turns at both ends |
| It stops holding opens | 2.5 | 2.6 | A timer, which runs out first |
| Its first shard is in sync | 2.7 | 5.9 | Turns |
| It has a read quorum for a hot story | 3.3 | 4.6 | Turns, and the story's download |
| All its shards are in sync | 4.3 | 6.1 | Turns, for the stories that differ |

The hot story's laptops had opened it within about 2 s of each other. They then waited about 3 s for its homes, and up to 2 s more for their keys to be saved.
ZooKeeper and placement are not on this path: nodes joined seconds after they were in sync.

| In the median node's first 5 s | Seconds |
| --- | --: |
| The core was inside a turn | 4.3 |
| Of that, guests' downloads | 0.6 |
| Of that, ticks | 0.6 |
| CPU of the core | 3.0 |
| CPU of the optimising compiler | 3.6 |
| CPU of the first compiler | 2.1 |
| CPU of the laptops' I/O loop | 1.2 |
| CPU of TLS's own threads, for laptops and nodes | 0.5 |

So the core is hardly ever idle, and its profile is flat. The late copies were those behind the one or two machines that started last, which were also the slowest.
Such a node gets some 900 opens from the nodes that were back before it, and its turns then take 500 to 1,200 ms. Each of the ten or so steps of catching up waits for a turn. Some handshakes with it outlast their 4 s, and begin again.

## What each change gains

| Change | Measure | Before | After |
| --- | --- | --: | --: |
| One set of the peers that share a shard | CPU that a simulated node of 30 takes to catch up, with only the first compiler, ms | 116 | 46 |
| | Its garbage, MB | 18.9 | 3.4 |
| Batches of at most 100 ms | From the last save to the last screen, s | 0.6 | 0.1 to 0.2 |
| A copying home keeps the keys | From the last start to the last save, with an empty disk, s | 2.9 to 3.1 | 1.9 to 2.4 |

The last two are three seeds of nine simulated nodes, 150 laptops and 60 typists, with the shedder at its longest gap until all are in sync. Work takes no time there, so those are waits alone. `BlackoutCostTest` has a test for each.
A refused laptop had left the shedder's whole gap, of 1.5 s, before it offered again.

**No gain was shown on real machines**, and these three were never played there by themselves. The real ticks took 0.6 s before the first change, and 0.5 to 0.6 s after it.

## What lost

These are the first load's last copies. Each figure is one blackout, and the last row ran later, when other machines were the slowest.

| Build | All lose power, s | One disk is also empty, s |
| --- | --- | --- |
| 50b17c63 | 4.9 | Not played |
| The set of peers, a stricter hold of laptops' opens, and eight pages at once for a guest | 4.9 | 7.6 |
| The same, holding opens for only 0.5 s | 7.6 | Not played |
| All three changes, and [holding other nodes' opens too](short-turns-after-a-blackout-hold.patch), for up to 3.5 s | 3.4, 7.5 | 9.7, 10.0 |

The longer hold did shorten the first steps. The median node was known to a fellow after 1.1 to 1.4 s, and had its first shard after 2.0 to 2.5 s.
But it had all its shards after 4.2 to 5.4 s, and its hot story after 3.5 to 4.4 s, which is no sooner. The slowest had 16 of 102 shards when its hold ended, and then took five seconds more. So the hold was left out.

## Wrong guesses

- We looked for timers first. They are worth about 1.5 s at most, and only once the shedder has reached its longest gap.
- We suspected the hot story's 150 backlogs, and the laptops' merges. Few laptops merged at all. The story was late when a node with some of its typists was.
- We took a guest's window of two pages for a wait. More pages would only lengthen its turns.
- A profile of the simulator made the search for sources look like most of a cold node's work. It was a small part of a real one's.

## What stands in the way

A node that starts last must load about 400 stories, and download each hot story that one of its 100 laptops opens or watches, on one cold thread. No order of that work has shortened it. It needs less work, or shorter turns. None of these is built:

- A node that is behind while others serve could take no laptops, and no standbys, until it is in sync. The slowest had 100, and only four offers from them in eight seconds.
- A turn could give pages and opens a bounded share, as it does laptops' messages, so that greetings, notes and summaries pass them.
- A guest's pages could be decoded off the core.
