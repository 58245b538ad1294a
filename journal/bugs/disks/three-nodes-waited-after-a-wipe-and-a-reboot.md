# Three nodes waited for an operator after a wipe and a reboot

This is a case of the wait without witnesses, and stays. Nothing was seen to be lost, and `status` named the command that ends it.

**Found by** an independent tester, once, in a fault run on three real nodes.

**How it showed.** n1 was wiped, other faults followed, and all three rebooted 78 s later. All 64 shards then answered 503. A refill should be covered within about a second (R19), and none was.

**The cause.** By the nodes' logs, the three never ran together in those 78 s, since a start took some 20 s on the full cores.

| Seconds after the wipe | Event |
| --: | --- |
| 20.7 | n2 stops. |
| 21.3 | n1 is ready, with its empty disk. |
| 41.3 | n3 stops, and is not ready again before the reboot. |
| 43.9 | n2 is ready. |

A cover needs both other homes at once. Without it, three nodes have one empty disk and two that may be snapshots, which is [a forced wait](../../decisions/waits-that-remain.md#forced) in general.
Here n1 had met each source in turn, but a proof of having caught up ends with its connection (R15). We did not try to keep one longer.

**The tests.** `CoveredRefillTest.norIsOneThatMeetsItsSourcesOnlyInTurn` stages that order, and gets the wait. `butTwoSecondsWithBothAreEnough` is its control.
