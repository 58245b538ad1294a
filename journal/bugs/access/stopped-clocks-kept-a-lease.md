# Stopped clocks kept a list's lease alive

Each offer to a restricted story now waits for a peer's clock, which shows any suspension. On three nodes with three cores, the median of 200 saves was 16 ms, against 12 in an open story.
Open stories pay nothing, so a story's *first* list [still has the gap](../../decisions/news-after-the-request.md).

**How it showed.** An audit of the journal found it. In the simulator, a machine slept through a removal with both clocks stopped, and then saved the removed user's edit.

**The cause.** The lease went by the machine's own clocks. The wait is in `WaitingOffers`, where each offer has its own time. With one time for a subscription, steady typing would have put it off for ever.

**The test.** `RemovedUserTest.aMachineWhoseClocksBothStoodStill…`.
