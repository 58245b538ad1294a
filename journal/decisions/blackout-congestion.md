# Sending less to nodes that are catching up

Nodes no longer send each other their logs again and again after a blackout, and background work waits until the shards are in sync.
It passes the simulator, but its gain has not been timed on real nodes.

## The problem

After a power cut of 30 two-core machines with 4,200 laptops, nodes took 4.5 to over 10 s to catch up, and the last copy matched after 19 s.
One triple logged almost no shards in sync after 10 s, which looked like a timeout. It was not: `StartUp` only stops waiting then. That triple had the hot story.

A log comes back from the disk unsaved. Each home relayed all of it to both others, was refused while those were copying, and relayed it again ten times a second.
So the slower the nodes were, the more they were sent. That this caused the 19 s is inferred from the simulator, and was not reproduced at that size.

## What changed

These counts are from six simulated nodes that all reboot, with 40 stories of 100 logged keys. Each row adds one change to the row above.
A hop is the time that the disk or the network takes.

| | Steps relayed, hops of 50 ms | Saved after, ms | Steps relayed, hops of 200 ms | Messages | Laptops sent elsewhere | Saved after, ms |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 73,807 | 1,840 | 102,522 | 19,516 | 179 | 4,910 |
| A home relays only what the other's report lacks | 84 | 1,310 | 24,780 | 17,892 | | 4,710 |
| No probe is repeated while one is unanswered | 85 | 1,310 | 24,780 | 14,995 | | 4,710 |
| Laptops stay while no other node could serve them | 85 | 1,310 | 24,780 | 14,939 | 95 | 4,710 |

The last four columns are for hops of 200 ms. Why 24,780 steps still cross there is not known. Three more changes were not measured:

- `StartUp` waits up to 5 s for all shards before it starts ZooKeeper, Helix and the index. A node that is up before its fellows, or has an empty disk, had started them at once.
- `LeftoverLogs` settles the logs that a crash leaves. They had stayed until the story was next loaded, so no range carried it and every reboot compared it by itself.
- Choosing the next bucket no longer scans the same ones again, which took 8% of a restarted node's core thread.

**Wrong guesses.** Keeping laptops only once two homes had *reported* that they were behind did little, since most were sent away before any report.
And the new test first demanded under 20 moves with hops of 50 ms, and got 66. A copying home still sends laptops away once both others are in sync,
so that part of the test became a scene in which two homes stay behind.

## What is left

- Time it: `./quillhouse bench catch-up --scale 0.25 --runs 1` on three cores, before and after.
- The compilers [take more than the node's own work](../bugs/five-seconds/catching-up-on-full-processors.md). One has [since been held back](answering-while-catching-up.md).
