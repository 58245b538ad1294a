# Which speed tricks earn their place

We switched off four optimisations in turn on separate machines, and removed `RackPreference`, which
gained nothing there. `HomeAffinity`, deferred sends and the grouping of laptops by node each saved
CPU in all three rounds, and stay.

## The problem

Three of the four had been measured only on one machine, or not at all, and each is more to read and
to get wrong.

| Optimisation | What it does | Evidence before |
| --- | --- | --- |
| [`HomeAffinity`](steering.md) | Redirects a story's few readers to one home | 12% less CPU, on older code |
| [Deferred sends](fan-out.md#packets-that-nobody-waits-for) | Votes and edits that no user waits for go with the next heartbeat | None |
| [`RackPreference`](wake-ups.md) | Only the home in a guest's rack sends to it at once | Seen p99 fell from 54 ms to 40 on one full machine |
| [`LoopBalancer`](wake-ups.md) | Laptops in one process share a thread if they share a node | One run on one machine |

## The figures

Commit 990adb4 ran `desk` with TLS on 30 virtual servers of 2 cores and 6 load machines of 8, with a
hot story of 100,000 characters so that runs started sooner. There were three rounds of all five
settings, in rotating order, each with 15 s measured on a new cluster. The runs are in
[trials/results/pruning](../../trials/results/pruning).

| Switched off | Nodes, cores | Laptops, cores | Hot seen p50, ms | Hot seen p99, ms | Others seen p50, ms | Slowest round trip p99, ms |
| --- | --: | --: | --: | --: | --: | --: |
| Nothing | 13.0 | 10.0 | 50 | 264 | 23 | 83 |
|  | 13.6 | 9.8 | 96 | 565 | 25 | 116 |
|  | 12.8 | 9.1 | 38 | 67 | 13 | 25 |
| `HomeAffinity` | 13.9 | 9.6 | 38 | 280 | 18 | 69 |
|  | 13.9 | 9.4 | 40 | 134 | 20 | 69 |
|  | 13.9 | 9.0 | 30 | 84 | 16 | 30 |
| Deferred sends | 13.6 | 9.9 | 35 | 99 | 16 | 39 |
|  | 13.9 | 9.2 | 32 | 95 | 15 | 40 |
|  | 13.4 | 9.8 | 40 | 151 | 17 | 49 |
| `RackPreference` | 13.2 | 10.1 | 39 | 169 | 16 | 88 |
|  | 13.3 | 9.6 | 30 | 85 | 13 | 27 |
|  | 13.7 | 9.8 | 46 | 474 | 16 | 151 |
| `LoopBalancer`'s grouping | 13.2 | 11.8 | 35 | 101 | 15 | 50 |
|  | 13.1 | 10.7 | 43 | 133 | 16 | 83 |
|  | 13.4 | 11.4 | 28 | 87 | 13 | 34 |

**The latencies decide nothing.** These machines were small and very noisy: a bare round trip to the
slowest took 25 to 151 ms at p99, and our p99 follows it. Two of the three runs with everything on
met some of the worst noise. CPU was steadier, so it decided.

## What we chose

- **`HomeAffinity` stays.** Without it the nodes took 7% more CPU in the median run, and more in
  every round.
- **Deferred sends stay.** Without them the nodes took 5% more, and more in every round. That is a
  small gain, and the ranges overlap.
- **`RackPreference` goes**; commit 990adb4 has it. Without it the nodes took 2% more in the median
  run, and less in one round. It also made a guest's readers wait for up to 250 ms when the home in
  their rack stopped unnoticed. We have not measured again on one full machine, where it did help.
- **The grouping stays, and is tuned no further.** It does nothing for nodes or for a real laptop.
  But without it a process of many laptops, such as `quillhouse laptops`, took 16% more CPU.
