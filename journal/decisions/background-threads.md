# Background threads give way by default

ZooKeeper, Helix, search, compactions, and the collector's marking now always run at nice 10, and the optimising compiler at 3. A rebuild of the search
index takes half of one core while the node is loaded, where it took up to eight.

## The problem

[The low priority](failover-costs.md) was an option that only the systemd unit set. Without it, a kill woke those threads on the survivors, whose core thread then ran for a quarter of the time.
On six one-core nodes of a busy machine, 517 to 5,753 keys waited over 100 ms in each of four runs, against 4 to 314 in three runs with it.
The option also missed the threads that answer lists and searches, which took 0.18 of a core for one open first page, and RocksDB's.

## The options

| Option | Result |
| --- | --- |
| `SCHED_IDLE` | An earlier trial stalled keys for 3.2 s |
| Nice 10, inherited from the thread that starts the work | It misses threads that the JVM, RocksDB or a request starts later |
| **That, and a look at the threads' names each second** | One list covers them all |

The quick compiler keeps its priority, since a cold node is far slower without it. The optimising one is held at 10 for a node's first 20 s, where it can be raised again.

## Two mistakes

We first gave the optimising compiler nice 10 for good. Then `bench saturation --holds 500 --times 1,4` ran with three cold nodes on one core of a busy machine, and no AOT cache.
19 probes of `/ready` failed at the usual load, and at four times that it saved half as many keys as were typed, with a p99 of 119 s. Release 0.3.0, beside it and with its cache, passed both.
[The main cause](shedding-by-story.md#what-failed-on-a-saturated-core) lay elsewhere, but the scheduler's statistics showed two mistakes here:

- Each compiler had run for 8 s and waited for 275. So the core stayed on slow code for as long as the processor was full.
- One node's carrier of virtual threads had nice 10, inherited from the thread that first needed it. HTTP requests ran there, holds and kills among them. All carriers now start with the node.

## What it costs

On a machine that other programs fill, those threads get a tenth of a processor each, so a node joins Helix later.
A thread that one of them happens to start, such as one of the HTTP client's, inherits the low priority until it ends.
