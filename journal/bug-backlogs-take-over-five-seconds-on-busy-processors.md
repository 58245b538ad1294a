# Backlogs take over five seconds on busy processors (open)

**How it shows.** Twenty reporters with 40,000 scattered edits each matched after 10.5 s, and fifty after
53 s, with all laptops sharing a few cores. With 30 nodes on nine cores, one backlog of 165,000 edits
held colleagues' keys for 5.3 and 6.8 s. On [a starved machine](healing.md) copies matched after 30 s.

**Cause.** It is not pacing or timers on their own. On the simulator's clock work takes no time, and
there the waits vanish. These are single runs with six nodes, the real ones on a busy machine:

| Case | Clock | Colleagues' slowest key, s | Backlogs saved, s |
| --- | --- | --: | --: |
| One backlog of 165,000 | simulated | 0.01 | 0.8 |
| The same | real | 0.5 | 1.7 |
| Twenty of 40,000 | simulated | 0.01 | 0.1 |
| The same | real | 1.8 | 6.4 |

So the time is [the work on each edit](backlogs.md#with-a-core-for-each-typist), on every node and
laptop that has the story. The 5.3 s were not staged again, and a timer that fires because of that
work may still add to them.

**Fix.** None. It needs a backlog to be checked, logged and sent as one block.

**Test.** None can fail on every machine, since a fast enough one passes. `BacklogPacingTest` passes,
and keeps timers and limits from becoming a cause.
