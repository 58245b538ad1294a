# Backlogs take over five seconds on busy processors (open)

**How it shows.** Twenty reporters with 40,000 scattered edits each matched after 10.5 s, and fifty after
53 s, with all laptops sharing a few cores. With 30 nodes on nine cores, one backlog of 165,000 edits
held colleagues' keys for 5.3 and 6.8 s. On [a starved machine](../../decisions/healing.md) copies matched after 30 s.

**Cause.** Once the typing has stopped it is the processors, and not pacing or timers. On six real nodes,
twenty such backlogs were saved in 4.8 s, of which one home's core thread ran for 4.5. In the simulator,
with 5 µs charged for each edit, their 4.0 s of work took 4.2 s. While ten people type they take
21 s, which is the throttle's purpose, and the five seconds have not begun. Fifty backlogs' 10 s of
work took 10.3 s in one simulated scene and 14.8 s in a coarser one, for a reason that we did not find.

Colleagues' keys waited for two reasons. The throttle gave up on slow nodes, which is
[fixed](backlogs-shut-out-keys-on-slow-nodes.md). And it does not act for fewer than about eight
typists, whose keys wait behind one window of each reporter. One backlog of 165,000 held ten typists'
keys for 0.1 s on six real nodes. The run with 30 nodes, and the starved one, were not made again.

**Fix.** None for the rest. Fifty backlogs need to be checked, logged and sent as blocks, which was not
tried. A window whenever anybody types would spare a few colleagues, but would tie a reporter's speed
to the time of a save in nearly every story.

**Tests.** `SlowProcessorsTest` has two that are expected to fail. Its others, and `BacklogPacingTest`,
keep timers and limits from becoming a cause.
