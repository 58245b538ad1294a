# On a saturated core, a key waits 5 s with no refusal (open)

**Found by** [the benchmark of saturation](../../runs/final-figures.md), in one run.

**How it showed.** Three nodes shared one core under 3,000 typists. A key waited 5.2 s, and one hold or kill failed.

**Cause.** None is on record.

**Fix.** None.

**Test.** None in the suite. `bench saturation` shows it.
