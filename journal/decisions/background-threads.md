# Background threads give way by default

ZooKeeper, Helix, search, compactions, the collector's concurrent work and the optimising compiler now always run at nice 10. A rebuild of the search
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

The quick compiler keeps its priority, since a cold node is far slower without it. The optimising one no longer has a lower priority still
while a node catches up: that needed the right to raise it again, and it now has nice 10 from the first second.

## What it costs

On a machine that other programs fill, those threads get a tenth of a processor each, so a node joins Helix and compiles its code later.
A thread that one of them happens to start, such as a carrier of virtual threads, inherits the low priority until it ends.
