# The witnesses came with looser tests

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** `CrashTest` started a witness first, six scenes ran only without witnesses, and the simulator's operator had a new excuse.

**Cause.** With witnesses, two homes that are suddenly alone wait, where they used to save.

**Fix.** None restores the old demands, since [that wait remains](../../decisions/waits-that-remain.md).

**Test.** `CrashTest` and `SimulationTest`.
