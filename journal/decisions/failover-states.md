# Failover is one state machine, and nearly all of its parts stay

Both laptops now work out one of seven named states from the evidence at each review, and replay the same recorded cases.
We meant to delete most of failover's mechanisms, but the simulator defended all except two, so the code is clearer and no shorter.

## The problem

A review of the code counted 4,900 lines of failover: 2,086 in Java's laptop, 1,887 in the browser's and 926 in nodes. `Failover` had three flags, five calls of `moveTo`, and over a dozen places that set the time of the next dial.
The two languages had drifted apart, in their backoff, their first dial and their excuse for a stall, and no test compared them. Laptops that were short of CPU were said to spend a sixth of their time on their standbys' copies.

## What each part is worth

We took out one part at a time. The simulator had six nodes and 105 laptops, 60 of them in one story, and a rack failed. Each cell is the worst key, saved or seen, in ms: the median of five seeds, and the worst. Calm is about 15.
Work takes no time there, so these figures show timers and round trips, and no shortage of CPU.

| Taken out | Kill | Pause | Stalled disks | Lost packets | Cut from its laptops only |
| --- | --- | --- | --- | --- | --- |
| Nothing | 32, 35 | 47, 49 | 43, 56 | 102, 152 | 164, 194 |
| Insisting | 31, 35 | 46, 49 | 43, 56 | **601, 778** | **2,138, 2,201** |
| The early hedge, at 15 ms | 32, 36 | **73, 76** | 53, 58 | 131, 197 | 165, 194 |
| Reminders | 31, 34 | 48, 49 | 53, 59 | 151, 229 | **276, 1,714** |
| Suspicion on the laptops' word | 32, 37 | 47, 49 | 43, 56 | **412, 424** | 189, 564 |
| Leaving hedges unread | 33, 35 | 39, 41 | 42, 51 | 138, 222 | 184, 244 |
| The quick move from a node that has stopped | 32, 35 | 47, 49 | 43, 56 | 102, 152 | 164, 194 |
| The budget for insisting | 32, 35 | 47, 49 | 43, 56 | 102, 152 | 164, 194 |
| *The new machine* | 31, 34 | 47, 50 | 46, 60 | 77, 192 | 164, 202 |

- **The budget is gone.** It never ran out, not even when every disk stalled for 100 ms in each 250. `Busy` already stops insisting under overload.
- **The doubling of timeouts after each move is gone.** In its place, the two quick moves do not apply within 5 s of the last.
- **The quick move stays**, though this table cannot defend it, since nobody here opens or uploads during the fault. Without it such a laptop waits 1.2 s and not 0.24.
- **Hedges stay unread.** Reading all of them gains 8 ms in a pause and loses in the last two columns. Its cost in calm, on real processors, was not measured.

## The machine

Events only record evidence. `review` names the state, and then pings, moves, dials and hedges as that state calls for. One timer used to hold both the pace of dials and a laptop's turn for a standby. They are now apart, and `LEAVING` waits for no turn.
A node's advice and the return to an upload's parts became one state, `STEERING`. What only a browser needs [moved out of the machine](browsers-come-back.md).

`failover-cases.txt` has 15 written scripts with every message and its time, and another file has 200 random ones with a checksum. The browser's port matched them all at its first run.
`FailoverCasesTest` also heals 3,000 random scripts, and demands a live, saved story within five seconds.

Java's package has about 2,050 lines, as before, and the browser's as many with its network. The nodes' part is unchanged.

## A laptop must not make itself slower

| Change | Scene | Standbys' deliveries before | After |
| --- | --- | --: | --: |
| A laptop insists only after it has itself been listening for a whole timeout | The desk above. Every laptop stands still for 20 to 150 ms at a time, for 3.5 s. | 321 | 37 |
| A reminder always allows a ping | No fault: 15 nodes, 300 readers of one story, three typists, 6 s | 5,016 | 0 |

The second was a plain bug, which a recorded case showed. A reader who had pinged in the last 400 ms skipped the ping, and then insisted because no answer came.
A copy of what the laptop already has is also dropped after one decoding. It used to be decoded twice and written to disk. That gain was not timed.

We did not build the obvious cure, dropping the standby's batches unread while the laptop is behind. If the node then fails, the next batch has a gap, and a whole rack's slow laptops open their stories at once.

## What a failure still costs

In the simulator a kill costs about 15 ms above calm, which meets the 25. A pause costs 32, which **misses** it. A cut, a power loss and stalled disks meet their 50 in the median, and lost packets **miss** it.

The wait of every offer for [fresh news](news-after-the-request.md) costs no more in a failure than in calm. With it and without, the median of seven seeds was 15 and 12 ms in calm, 27 and 25 for a kill, 47 and 46 for a pause, and 37 and 34 for stalled disks.

`bench failover` now causes all six faults by itself. **It gave no usable time.** On the machine that we had, with a load of 65, calm's worst key was 0.7 to 2.5 s. Cuts, stalled disks and lost packets ran there with every copy equal.
One earlier run of a cut, with 420 laptops, was ended by its time limit 27 s after the last heal, before the copies had been confirmed. We did not find why, and a run with 295 matched in 2.9 s.
Helix stays, since nothing here measured it.

## What failed

- The allowance for a slow line ended with the catch-up, while a ping that had waited behind it was still out. The new machine then left a node at the moment it had caught up. The allowance now lasts until that ping is answered.
- That review of the code had blamed a kill's cost on the wait for a laptop's turn to move, and we expected it to be right. A laptop's keys go to the standby during that turn, and a kill is the cheapest fault in the table.
