# Each author gets its own time for repeating a request for pledges

`overdue-pledges.patch` fixes [a stall](../bugs/replication/small-pledges-starved-a-large-one.md). It moves the time of the last
request from the story's `PledgeRound` to each author's `Ballot`. It changes when pledges are asked for, and no rule about what is saved.

**State.** With it, 84e0c135 passes seed 583, `simulate --seeds 300` and both scenes of `OverduePledgesTest`. No other test was run.
It is not applied, because any change in `sync` reshuffles the simulator's seeds, and there was no time to check the suite again.

**Its cost.** Authors that became overdue at different ticks are no longer asked for together, so a stalled story can send a request
every 100 ms instead of every 400 ms. One shared time, with the grace only before the first request, would avoid that. It was not tried,
since it would send a huge edit again every 400 ms.

**Next steps.** Run `git apply` on the patch, which also removes the test's `@KnownBug`. Delete the entry in `docs/known-issues.md`,
mark the bug's file as fixed, and run the suite.
