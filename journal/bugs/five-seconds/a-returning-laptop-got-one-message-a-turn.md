# A returning laptop got one message into each slow turn

**Found by** an independent tester, as keys that were saved up to 14 s after a blackout.

**How it showed.** The probing laptop has 16 stories open. Its keys were saved one after another, for seconds after reads had begun to work. Once it also left its node after 3 s, and began again on another.

**Causes.** `FairQueue` serves for 1 ms in a turn, and beyond that one message for each connection. A starting node's turn takes about 100 ms, and the laptop had 32 messages.
And a laptop takes a node that keeps it waiting for 3 s to be stuck, though after a blackout no node is quicker.

**Fix.** Until a node has caught up, and for 3 s more, a turn may serve 32 messages for each connection. A node that has just started, and sees two homes of a story still catching up, says that it is busy (`JointStart`).

**What failed.** Keeping laptops on a home that is still copying, too. The empty node is the last to be able to save, and a laptop that stayed there waited 10.6 s.

**Tests.** `FairQueueTest.aLaptopWithManyStories…` and `BlackoutCostTest.norDoesItLeaveByItselfUnlessThatLasts`.

**Costs.** In those seconds a flood can double a node's turns, up to 100 ms more. For up to 12 s after a joint start, a laptop is as slow to leave a failing node as any busy one.
