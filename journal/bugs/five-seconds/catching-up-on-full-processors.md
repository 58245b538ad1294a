# On full processors, catching up takes over five seconds with no lost disk (open)

**How it shows.** [The independent check](../../runs/promise-checks.md) found it, with seeds 2401 and 2402. After racks had rebooted in turn, two nodes took
9.7 and 9.9 s to catch up, and nothing was saved meanwhile. The cores were 98% busy, and the machine's host took a third of their time.
[The third full-size fault run](../../runs/fault-runs.md#the-third-full-size-run) missed the five seconds in eight rounds. Nothing was lost.

**Cause.** Catching up takes processor time for each shard and each story that differs, and a node that has just started runs cold code.
We did not repeat these runs on idle cores, so there may be a wait in them that is the product's.

**Fix.** None was tried. Promise 7 excepts processors that cannot carry the load, but the brief does not.

**Test.** `RefillTimeTest.soItDoesThoughItsProcessorIsSlow` is expected to fail. It simulates a cost for each story. Its twin without that
cost passes, so in the simulator no timer holds a restarted home up.
