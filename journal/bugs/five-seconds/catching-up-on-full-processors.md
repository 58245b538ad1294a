# On full processors, catching up takes over five seconds with no lost disk (open)

**How it shows.** [The independent check](../../runs/promise-checks.md) found it, with seeds 2401 and 2402. After racks had rebooted in turn, two nodes took
9.7 and 9.9 s to catch up, and nothing was saved meanwhile. The cores were 98% busy, and the machine's host took a third of their time.
[The third full-size fault run](../../runs/fault-runs.md#the-third-full-size-run) missed the five seconds in eight rounds. Nothing was lost.

**Cause.** Catching up takes processor time for each shard and each story that differs, and a node that has just started runs cold code.
We did not repeat these runs on idle cores, so there may be a wait in them that is the product's.

`bench catch-up --scale 0.25` shows it with 2,000 stories in use, and everything on three cores of a busy machine. In one run at 1e3ef46f a pause took 7.2 s,
a restart 5.2 s, a copied folder 6.3 s and an empty disk 7.7 s. Profiles of the returning node gave these seconds of CPU:

| While it caught up | The two compilers | The core thread |
| --- | --: | --: |
| After a restart | 2.3 | 1.5 |
| With an empty disk | 4.0 | 2.0 |

The core's profile is flat. The empty node also spent about 1 s on ZooKeeper and Helix, which it then started at once. Copying such stories in bulk was not built:
the other homes subscribe to each when the node returns, so it would load them all the same.

**Fix.** [Nodes first sent less](../../decisions/blackout-congestion.md), which was not timed. They now [copy those stories as bytes](../../decisions/catching-up-by-bytes.md), and idle ones no longer subscribe.
The runs that found this have not been repeated, so it stays open.

**Test.** `RefillTimeTest.aRestartedHomeCatchesUpWithinFiveSecondsThoughItsProcessorIsSlow` was an expected failure, and passes. It simulates a cost for each story that is loaded, and a tenth of that for each that comes as bytes.
