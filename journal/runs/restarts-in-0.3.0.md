# The five seconds after restarts, in 0.3.0

These are rounds of the independent check with `MACHINES=1` and seed 8104: six nodes and 30 laptops on eight cores, with all work but typing at a quarter of its pace.
An independent tester had seen that load miss. The nodes also logged their meters every 0.4 s. The cores were 97 to 99% busy, and other work filled the rest of the machine.
*Stolen* is the share of time that the hypervisor took. It varied a lot, so only rounds with about the same share compare.

## `blackout-one-empty`

Each figure is one round. Run A began with 1,750 stories, and the others with 560. In B the blackouts followed each other, and in C and D a calm round came between.
Builds and options took turns within a run. We ended B, C and D by hand.

| Run | The nodes | All saved and read, s | Copies matched, s | Stolen, % |
| --- | --- | --- | --- | --- |
| A | c5000d44, with a profiler | 12.7, 11.7 | 11.4, 9.7 | 23, 16 |
| B | The same | 9.7 | 6.6 | 8 |
| B | c5000d44 | 7.0, 9.0 | 9.1, 7.1 | 2, 11 |
| B | With `-XX:-AOTReplayTraining` | 11.7, 9.7 | 6.2, 10.3 | 6, 5 |
| B | With that, and ten times the optimising compiler's thresholds | 10.6, 10.4 | 5.4, 10.9 | 4, 11 |
| B | With no optimising compiler | 8.3, 5.6 | 4.1, 5.8 | 3, 12 |
| C | c5000d44 | 7.5, 7.1 | 9.3, 8.2 | 14, 1 |
| C | The first changes | 4.9, 8.9, 3.7 | 6.4, 7.1, 7.7 | 2, 2, 1 |
| C | Those, and laptops are kept even on the empty node | 10.6, 5.6, 6.3 | 5.5, 8.6, 6.0 | 3, 13, 2 |
| D | The second changes too | 4.1, 5.1 | 0.8, 1.7 | 1, 1 |
| D | **Those, and a starting node says that it is busy** | 4.0, 4.1 | 2.6, 1.4 | 1, 0 |

The first changes are those of [answering while catching up](../decisions/answering-while-catching-up.md), an earlier [reading of the API's description](../bugs/five-seconds/the-first-query-held-up-every-request.md),
and scripts' and editors' requests in the build's rehearsal. The second are [smaller first ranges](../bugs/five-seconds/small-shards-were-refilled-a-few-at-a-time.md),
[more messages in a turn](../bugs/five-seconds/a-returning-laptop-got-one-message-a-turn.md), and a search index that starts 3 s later after a blackout. Within each group the changes were not timed apart.

**The wrong guess** was that the compilers were the cause, since they took nearly half of the nodes' time. With no optimising compiler the round still missed. Two queues were each admitting too little for each slow turn.

## Other rounds

| Run | Round | Time, s | Stolen, % |
| --- | --- | --- | --- |
| A | `rolling-reboot`: copies matched | 10.4, 14.6 | 20, 19 |
| D | The same | 2.8, 4.7 | 1, 1 |
| A | `power+blackout`: copies matched | 5.2 | 16 |
| A | `power+urgent-kills`: the slowest of eight kills | 1.1 | 27 |
| D | The same | 0.7 | 1 |

Run A also broke promise 19 eight times: words were in `tooLate` though the judge knew of no stop that came too late. The check's owner found that to be the judge's mistake, and has mended it. We did not judge A again.

## Run E, at 43e4d4a9

This has all the changes, 1,750 stories, and a check that had meanwhile gained more kinds of request. Nothing was stolen, but the test suite ran on the same cores at a low priority.
**It still broke promises 7 and 14**, each in one round. All else that it checked held.

| Round | All saved and read, s | Copies matched, s |
| --- | --: | --: |
| `blackout-one-empty` | 3.8 | 2.0 |
| `rolling-reboot` | | 3.5 |
| `power+urgent-kills`, whose slowest kill took 0.43 s | | 1.8 |
| `blackout-one-empty` | **5.4** | 1.7 |
| `rolling-reboot` | | 4.0 |
| `power+site-lost` | | **5.9** |
| `power+blackout` | | 3.6 |

In `power+site-lost` the nodes took 4.0 to 5.8 s to catch up. We did not trace that, or run the check's default of 200 laptops. Two leads come from reading the code:

- When a refill is covered, `RefillCover` has the shard forget its proofs. After a blackout that comes just as the copy could end, so its stories subscribe again.
- A rebooted home compares each story that has a log with both other homes, though it may already be in sync by itself.

## Is a timer to blame?

We found none, and changed nothing. In the simulator work takes no time, so what is left is timers and round trips. These are six nodes and 40 laptops, after a blackout of 12 s.
A *step* is one message between nodes, or one read or write of a disk. Slow steps stand for the long turns of a starved node.

| Each step, ms | All saved, s | All in sync, s | With an empty disk: saved, s | In sync, s |
| --- | --: | --: | --: | --: |
| A few | 0.9 | 0.6 | 0.9 | 0.7 |
| 100 | 2.3 | 2.6 | 3.3 | 3.1 |
| 200 | 5.0 | 3.8 | 5.4 | 5.7 |

So timers take under a second, and a start then takes 15 to 25 steps in a row. With `RefillCover` turned off every figure was the same, which speaks against the first lead above.
`BlackoutCostTest.timersLeaveThreeOfTheFiveSeconds…` keeps the first row.

Real nodes agree. We ran the check at 0922fa62 on **four** cores, with 15 laptops and other work at an eighth of its pace. The cores were 100% busy, and at most 1% was stolen.
Copies matched after 9.6 s in `power+site-lost`, and after 11.3 and 11.9 s in `blackout-one-empty`, where all was saved and read after 10.8 and 7.6 s. We ended the run before its last reads.
Half the cores thus took about twice as long to save. **The five seconds are still missed on full processors**, and only less work or fewer steps would keep them.

## The full-size run

We also sampled the processes of [the full-size run](full-size-in-0.3.0.md). The hypervisor mostly took 9 to 13 of the 32 cores, and the 30 core threads got about 3.5 between them.
Nodes hung up on silent peers about 1,370 times in nine minutes, but only five times in the minute and a half around our one sample with nothing stolen. So those hang-ups seem to be the machine's.
The run cannot show which of its late copies are the product's. Nor does it show why saves slow down over time: the core threads' share was level throughout, and saves were slow from the start.

## `attack`, `long-merge` and `flood`, at 43e4d4a9

```sh
taskset -c 0-7 ./quillhouse faults --nodes 6 --laptops 200 --hot-characters 20000 --faults attack,long-merge,flood --seed 7
```

**This one run failed.** It is smaller than those in which the two later rounds had missed their times, so it shows neither to be cured.

- `long-merge` held its five seconds.
- `flood` timed nothing. Its node gave no refusal for being full within 120 s, so the run gave up, which counts against NO_SILENT_LOSS and STAYS_UP. [The round was at fault](../bugs/five-seconds/the-flood-filled-no-node.md).
- In `attack`, honest laptops were told twice in 12,550 edits that the desk was busy. That breaks OWN_SHARE, whose bar was 0 since the run had no calm round ([more](../bugs/quotas/an-attack-has-others-told-that-the-desk-is-busy.md)).
