# Imported stories die young

An imported story leaves every node's memory as soon as it is saved and written, because the stall that typists met during an import was the collector copying stories that lingered. An import also asks the homes half as often, and wakes no passive home.

**The aims, 1,000 stories a second and typists unharmed, are not shown to be met.** All figures here are from three cores of a busy machine, where a typist's p99 measures only the competition for them. The [known issues](../../docs/known-issues.md) have the last figure from a quiet one.

## The problem

[An import](a-whole-story-in-one-request.md) did 514 stories a second, and raised typists' saved p99 from 8 ms to 60 ms. The p99 was as bad with 8 at once as with 16.

We ran three nodes without TLS, imported 3,000 stories of 3 kB to warm them, and measured the next 4,000. The JIT compiler was still at work, so CPU times are higher than on a warm node.

| Suspect | What we saw | Verdict |
| --- | --- | --- |
| **The collector** | A young collection every 700 stories, with 11 MB of survivors and 10 MB promoted. The shortest of 73 pauses took 24 ms. | **The stall** |
| The core's turns | p99 under 10 ms, and 99.9% under 20 ms, even on these cores | Too short |
| Commits | The same bounds. A story makes no file. | Too short |
| The indexer | 0.3% of the CPU, since nobody was searching | Not in these runs |
| Anti-entropy's rounds and the sweep, our first guesses | No long turns, and little of the profile | Wrong |

A story lingers for 20 s after its last use, and the importing node's subscriptions keep it on the other homes. It takes 14 kB there, in hundreds of small objects, and each was copied twice before it died.
At 514 a second that is a pause of 25 ms or more every 1.4 s, so a node stands still for about 2% of the time, and a save needs three nodes. Fewer stories at once make the pauses rarer, and no shorter.

## Each change's gain

Each row adds to those above it, and is one run. Figures are for one story on all three nodes together, but for the pauses.

| Change | Stories in a node's memory | Promoted, kB | Garbage, kB | Wakes | CPU of a pause, ms | Cores' CPU, ms | All CPU, ms |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before | 3,564 | 44 | 1,100 | 2.0 | 66 | 4.9 | 14.3 |
| The story does not linger | 7 | 4 | 1,091 | 2.0 | 20 | 5.2 | 14.5 |
| Reading HTML makes no stream for each character | 8 | 6 | 872 | 2.0 | 24 | 4.8 | 13.8 |
| A notice goes ahead of a read's probe | 6 | 6 | 742 | 0.07 | 22 | 4.3 | 13.2 |
| No read just before the transaction | 6 | 5 | 737 | 0.13 | 29 | 4.3 | 13.2 |
| No quorum read after each of the two saves | 6 | 7 | 736 | 0.06 | 26 | 3.9 | 12.5 |

Garbage repeats within 7%. CPU times vary by 15% from run to run, so no single step in them is proved. The fifth row gained nothing that we could measure, and stays because it spares a round trip.

- **Not lingering.** The importing node ends the story's use after its answer, and the others when they learn that the import is saved. The story then tries the sweep's own test for leaving every 20 ms, so an open laptop, a read or unsaved work still keeps it.
  It costs a read from disk if somebody opens the story in the next 20 s. As a check, we had every story do this after every save, and 200 seeds of the simulator passed.
- **The notice.** Passive homes heard what was saved once a second. So a script's read of its own write found unsaved steps there, and each woke, subscribed to both others and was sent the story again. This helps every one-off read.
- **The reads.** What is saved under a step's id never changes, so the node's own replica can tell an import that. The read that looks for rivals still has a quorum, and other writes read as before.

The whole change, in runs that alternated but for the first:

| | Before | After |
| --- | --: | --: |
| Young collections on the three nodes, after the first three of each | 23 to 25 | 15 |
| Median pause, ms | 45 to 78 | 20 to 22 |
| Shortest pause, ms | 24 to 36 | 8 to 11 |
| Cores' CPU for a story, ms | 4.2 to 4.9 | 3.3 to 3.9 |
| All CPU for a story, ms | 11.9 to 14.3 | 10.6 to 11.8 |
| Stories a second | 137 to 176 | 176 to 200 |

There were three runs of each. The first of those before had a profiler attached, and was earlier, when the machine was busier.

On [a quiet machine](../runs/figures-of-0.4.0.md), one run with these changes imported 513 stories a second, with a saved p99 of 23 ms against 10 in calm. It had eight cores, beside other loads. The earlier quiet run had 514 and 60 ms, and the two did not alternate.

## Not built

| Option | Why not |
| --- | --- |
| A shorter linger for all stories | Editors reopen stories, and a story would still outlive two sweeps, which is longer than the time between two collections. |
| A larger young generation | It makes the pauses rarer but longer. |
| More stories at once | It raised typists' median before, and needs a quiet machine to judge again. |

## What stands in the way

- **A pause still takes 8 ms or more**, every 1,050 stories, with 2 to 3 MB of survivors. A story leaves three values in the commit journal, a pending change for the index, and a timer in `AbandonedWrites`. So we expect typists' p99 to be better, but above the calm 8 ms.
- **The garbage that is left has no large part.** Of 240 kB for a story on a node, checking the token took 9%, the deflater's buffer 8%, walking HTML elements 7% and matching routes 5%.
- **The core's profile is flat.** Its largest item is packing the story as it leaves, at 12%. A story cost a warm core about 0.9 ms, and a fifth less would still fill 70% of it at 1,000 a second.
  Each story still has two sessions, two saves, three quorum reads and a snapshot of its own. Sharing those needs a request that takes many stories.
