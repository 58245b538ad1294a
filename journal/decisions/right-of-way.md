# Holds and kills pass the typing

While any node is at work on a hold or a kill, an overloaded node leaves its laptops' messages waiting, for up to a second in every ten. A lone hold then took 0.4 to 1.1 s on a saturated core, where it had taken 1.1 to 1.6,
but one hold each second still **misses** its second, and at four times the load keys are still a quarter slower than in 0.3.0.

## The problem

[The new shedder](shedding-by-story.md) had left `bench saturation` worse than 0.3.0. We traced each step of a hold, and the shedder twice a second.

- A hold is eight reads and five writes in a row. A read took 30 to 110 ms and a write 80 to 170, since each passes through several turns that are full of typing. No timer was to blame.
- The gap swung between 400 and 1,500 ms. It doubled or halved each 250 ms however small the error, while a laptop hears of it only with its next answer.
- Whenever the gap had made room, the beat fell from 40 ms to 4, and spent the room.
- At the onset, laptops insisted on their standbys before they heard of the overload. One node read 1,760 hedges and sent 4,400 batches for them in six seconds, beside 6,000 offers.
- The count of offers is an average over 2 s, so a sudden overload first passed for a crowded machine, which gets no gap.

## The changes

1. **`MakeWay`** tells every node how many holds and kills the sender has under way. Only overloaded nodes yield.
2. **The gap's speed follows the error.** It is full from a wait of 100 ms, and nothing at 25. The first gap is as long as the wait, and offers are also counted since the queue began to stand.
3. **The beat stays at 40 ms** while even a story of one laptop is slowed.
4. **An overloaded node stands in only for a peer that has been silent.** That node's count of batches then stopped rising within 2 s of the onset.

## The figures

Each figure is one run of `bench saturation --holds 500 --times 1,4 --seconds 15 --warm-up 10 --nodes 3 --laptops light`, with three cold nodes on one core and an AOT cache. It sends a hold or a kill every second.
**The machine was shared, at a load of 35 to 50, and at four times the load most runs are void**, with the generator 5 to 9 ms late. Only large differences count. Times are in seconds.

| Nodes | Saved p99, usual load | Saved p99, four times | First hold, usual load | First hold, four times | Worst hold, four times |
| --- | --- | --- | --- | --- | --- |
| Release 0.3.0 | 0.63, 0.57 | 1.4, 1.4 | 2.4, 2.2 | 2.2, 1.3 | 2.4, 2.9 |
| Before | 1.2, 1.2 | 1.8, 1.7 | 1.6 | 1.1 | 1.8, 1.9 |
| Changes 1 and 4 and most of 2, yielding half of the time | 1.4, 1.4 | 2.5, 2.4 | 0.68, 0.72 | 0.73, 0.53 | 2.4, 2.8 |
| 1, 2 and 4, yielding a tenth | 1.1 | 1.8 | 0.50 | 0.49 | 2.4 |
| **All four** | 0.85, 0.73 | 1.7, 1.7 | 0.43, 0.45 | 0.63, 0.61 | 2.3, 1.7 |

The first hold has the whole second of credit, as a real one nearly always would. Later ones have a tenth, and take 1 to 2 s as before.
The 2.5 s and 5.1 s of the earlier entry did not recur, even before these changes. That run had no AOT cache.

## What failed

These had a tenth, changes 1, 2 and 4, and one to three runs each.

| Option | Result |
| --- | --- |
| A target that rises by 1 ms for each 32 of the gap | The usual load's p99 was 0.8 to 0.9 s, but the worst hold 2.5 to 3.0 |
| Counting only half of a long turn as a wait | No better p99, and holds of up to 4.1 s |
| The optimising compiler at full priority | The usual load's p99 was 1.8 s |

We expected yielding half of the time to let every hold meet its second. But a hold takes 0.4 to 0.7 s on this core with no typing at all, and each pause makes the laptops offer in step afterwards.

## What is left

- The compilers take 30% of the core throughout, so this is a test of cold nodes. Warm ones were not measured.
- The worst key is saved or told after 2.5 to 3.0 s at the onset, against a target of 2 and 0.3.0's 1.4 to 2.7. Light laptops tell only when a key or an answer comes.
- In two runs of 11, a fifth of the laptops moved at the usual load. We did not find why. Since then a busy node no longer [distrusts](../bugs/five-seconds/a-lossy-rack-delays-keys.md) a peer for late answers, which may have been the cause.
- Fewer steps for a hold would help on every node. `bench overload` was not run.
