# A crowd's carets ride with its keys

In a story with 32 readers or more on one node, carets wait up to 250 ms to share the packet of the next keys. That saves each reader up to five packets a second, but **on real nodes we could not show a gain in time**.

## What carets cost

No benchmark sent carets, so `--carets` was added. It follows the editor, which announces a caret when it opens a story and when the caret jumps, and never for a key. We guessed that a reader clicks once a minute.
A crowd of 1,350 then has about 48 moves a second.

These are runs of `bench election --case crowd --scale 0.3`, with 150 typists and 1,260 readers on three one-core nodes, and a short story. Packets are counted in both directions, in a network namespace.
Each row is one run. The machine has 32 cores, and others' work gave it the load in the second column, so only the first two rows say much.

| Run | Load | Nodes' CPU, cores | Packets, thousands a second | MB a second | Saved p50, ms | Saved p99, ms | Seen p99, ms |
| --- | --: | --: | --: | --: | --: | --: | --: |
| No carets | About 30 | 2.3 | 155 | 25.9 | 4.4 | 17 | 84 |
| Carets, sent at once | About 30 | 2.6 | 151 | 29.5 | 7.2 | 26 | 89 |
| Carets, sent at once | 120 | 2.6 | 142 | 28.4 | 8.4 | 32 | 147 |
| Carets that ride, with the day's other changes | About 120 | 2.8 | 120 | 27.1 | 10.4 | 34 | 413 |
| Carets that ride, alone | 129 | 2.8 | 115 | 26.9 | 11.5 | 38 | 254 |
| Carets, sent at once | 131 | 2.7 | 118 | 26.7 | 13.0 | 41 | 390 |

So carets cost about an eighth more CPU and bytes. The packets did not rise, probably because a fuller node sends its batches less often. The last two rows are the only fair pair, and differ by less than the noise.
The last caret arrived 11 s after the typing, since on three nodes these moves are more than [the feed's budget](../bugs/five-seconds/a-crowds-carets-fed-a-storm.md) carries. Every page that was checked ended with the right carets.

## The options

- **Ride with the keys.** We chose this, as it is one line. Carets sent at once were also written ahead of acknowledgements, to the whole crowd in one go. In the simulator, under 1% of the carets' packets had keys before, and over five in six do now.
- **Encode once for all readers.** We did not build it. The budget allows each reader about 27 carets a second, and we estimate that encoding them takes 1% of a core for this crowd.

The test is `CrowdsCaretsTest.aCrowdsCaretsShareThePacketsOfItsKeys`.
