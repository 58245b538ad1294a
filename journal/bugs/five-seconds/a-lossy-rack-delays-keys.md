# A rack that loses packets sometimes delayed a key

**Found by** an audit, which suspected that a test passed by the luck of its seed.

**How it showed.** Beside a rack that loses one packet in ten, a usual seed's longest wait was 68 ms. About one seed in ten had 200 to 420.

**Causes.** We printed the messages of each slow key, and the laptop's state at each review. There were five, and each switched off the standby's help just when it was needed.

| Cause | Fix |
| --- | --- |
| A node was distrusted only on its typists' word. A standby with few of those, or one that read their hedges at once because the node was silent, let its suspicion lapse between two losses. | A peer is also distrusted when two of its answers within 2 s are 150 ms late. |
| A late node sent 200 ms of edits in one message of over 2 kB, which the laptop took for a download. That excused the node for 600 ms. | A download is no excuse while the standby is streaming. |
| Keys that the standby had saved piled up at the late node, until they weighed as much as an upload, which is not hedged. | Only what neither node has acknowledged counts. |
| After one retryable refusal a typist hedged nothing until her own node acknowledged. | She goes on hedging if the standby has lately saved her keys. |
| A reader took every pong for a sample, so three lost packets made 203 ms her usual round trip. | A pong that the standby's edits have overtaken is no sample. |

The laptops' four are in both languages.

A sixth showed only after other changes had redrawn the seeds: one took 227 ms, and of 500 more one took 143. We traced that one. The standby read the hedge at once, had two votes, and then waited 112 ms
for the third, from the very node that it stood in for. A node that owes a standby an acknowledgement now asks for pledges at once. The seed of 227 ms was not traced.

**What failed.** We first distrusted a peer for two *suspicions* of 150 ms. A peer is only watched while a story needs it, so small stories' standbys saw too few.
With that and the second and fifth fixes, 7 seeds in 100 still failed, and the worst took 566 ms. Heartbeats are asked for all the time.

**Result.** Of the seeds 1 to 200 the median is 68 ms and the worst 74, after the first five fixes, in simulated time, after the first 2 s of loss. The fixes were not measured one by one.

With all six, at 1cc56d9a, seed 85 takes 185 ms and no other of the 200 over 110. The sixth was then [narrowed](a-standby-asked-for-every-pledge.md), after which no seed took over 100. We did not trace seed 85, so a rarer cause may remain.

**Test.** `StandInTest.soItIsWhicheverPacketsItLoses`. It runs seeds 2 to 200, in parallel. We first cut it to 30 seeds, to save time, and a second reader rightly refused that.
