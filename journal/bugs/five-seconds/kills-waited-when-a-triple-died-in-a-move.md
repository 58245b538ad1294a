# Kills waited when a triple died while shards were moving

**Found by** the [independent check](../../runs/promise-checks.md#seeds-6101-to-6103-at-3edabaf1), once, at seed 6103.

**How it showed.** Four kills took 5.4 to 17.7 s to reach the feed. A node had got back only 493 of its 512 shards when the other triple died.

**Cause.** The other 19 shards had two homes left, whose witnesses were dead. Such homes answer heartbeats and reads of an empty story, so they counted as in reach, but they save nothing.
With the feed's volume there, each kill waited for its write to time out before it tried a spare lane. That write then stayed unsaved, so every read of the volume timed out too, and each poll waited for those before it gave what the spare lane had.
Seven real nodes stage it with no move: one set shares two homes with the feed's, and all nodes but that set are killed.

**Fix.** While some set of homes lacks a node and another is whole, a kill waits for no timeout.

- A hold or a kill that is not filed within 250 ms is also filed in a spare lane that has all its homes.
- A poll that is slow looks at such spare lanes every 100 ms. If they have a hold or a kill, it answers with those at once, says `more`, and counts the main lane as delayed.

We did not have slow reads give up, since homes that are only slow would then never be read. Nor did we probe by writing, which would store something at every failure.

These are four kills in turn, from the editor to a waiting customer. Each row is one run of those seven nodes, on three cores of a busy machine.

| Build | Acknowledged, s | Listed, s |
| --- | --: | --: |
| Before | 5.1 to 5.2 | 11.9 to 14.4 |
| Our first fix, which read every spare lane | 0.36 to 0.41 | 0.4, 0.6, 11.9 and 14.4 |
| After | 0.36 to 0.43 | 0.41 to 0.62 |

**Wrong guesses.** We thought that a spare lane on the stuck homes would be rare. But the write that had been overtaken went on to open one, so it is now cancelled.
Our first version also let any slow poll be overtaken, and counted nothing as delayed. `WireWithoutATripleTest` caught that on a cold node.

A tester saw by reading that a hold whose lifting is delayed comes with every page, and would have overtaken the main lane for good. Only a stop that the cursor has not seen does so (`aHoldThatComesWithEveryPage…`).

**Test.** `FeedLanesTest.aKillWaitsForNoTimeoutAtHomesThatAnswerAndCannotSave`, in which such homes never answer at all.
