# A vote for a script's write is tentative

A home's vote for a write's transaction counts among the three that save it, but leads to no pledge until the home has been asked for a firm one. A home that has voted only tentatively can therefore still pledge the write's cancellation, and two homes decide the race.

## The problem

A guest's PUT and a key reach two homes in opposite orders. A logs the PUT, and B its cancellation. With C dead they dropped both, and [the story's scripts waited for C](../bugs/wire-scripts-and-backups/a-crossed-cancellation-stops-scripts.md).
Neither could give way, since C might have pledged the other content, and a refill cannot choose between two pledges.

## The options

| Option | Verdict |
| --- | --- |
| [Ballots in two rounds](../bugs/replication/clone-waits-for-the-third-home.md) | A pledge could be overruled, so every rule for a home that is copying would change. |
| A pledge of the cancellation outranks one of the write | Unsafe, by reasoning. A former home's stale pledge would replace a write that its successor has saved. |
| A home logs the write only once another has it | Each write waits for a second fsync, and a guest that reaches two homes which are cut off from each other saves nothing. |
| A home withholds its vote until another has the write | The same stall, and homes that all have it from a guest wait for each other. |
| **The vote is tentative** | Built. No rule for pledges, copying or moves changes, and nothing new is on disk. |

It is safe because a pledge still needs two votes that bind, and a home binds itself to one content only. That it has not bound itself yet is kept in memory. A restart forgets it, and the vote is then firm.

Three details came from snapshots and races:

- The other home's vote must be witnessed. We missed that, and [it lost a confirmed write](../bugs/replication/a-snapshot-took-back-a-vote-for-a-cancellation.md).
- The home *pledges* the cancellation, and casts no plain vote for it. Three plain votes could save it, and a snapshot that still has the write would then object to a saved step.
- It does not object to the cancellation meanwhile. The other home could drop that step before its vote had arrived.

## What it costs

With three prompt homes, nothing. When the third vote is late, a script's write takes one more round trip between nodes, with no fsync. A key is never tentative.

## What the model showed

| Scenario, with `forger script` | States | Verdict |
| --- | --: | --- |
| `wipe` | 1,100,425 | Holds |
| `wipe rollback twice` | 3,327,256 | Holds |
| `witnesses snapshot_a may_stall` | 5,305,514 | Holds |
| `move` | 759,393 | Holds |
| `guest move may_stall` | 10,169,065 | Holds |
| `guest wipe rollback may_stall` | 37,594,836 | Holds |
| `guest witnesses snapshot_a may_stall` | 81,351,140 | Holds |
| The same with `unwitnessed_cancellations` | 13,756,765 | **Loses a saved write** |
| `wipe pledge_on_tentative_votes` | 1,774,746 | **An empty disk finds two pledges, and never gets in sync** |

The rows without `guest` were run before a vote for the cancellation had to be witnessed, which only takes steps away.

## What is left

The dispute remains if the write's home has restarted, or had voted firmly just as the third died.

The same rule would let two homes settle a clone's dispute only if one content always won and every key were tentative. Each key would then take one more round trip while a home is late, so [that bug](../bugs/replication/clone-waits-for-the-third-home.md) stays open.
