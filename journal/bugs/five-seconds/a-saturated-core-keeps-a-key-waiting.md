# On a saturated core, a key waits 5 s with no refusal (open)

**Found by** [the benchmark of saturation](../../runs/final-figures.md), in one run.

**How it showed.** Three nodes shared one core under 3,000 typists. A key waited 5.2 s, and one hold or kill failed.

**Cause.** None is on record for the key. A kill is [eight reads and five writes in a row](../../decisions/right-of-way.md), which on such a core take up to 110 and 170 ms each, or 1.7 s in all.

**Fix.** None. The first three reads could run side by side, and the ledger's claim beside the filing. By count that leaves 0.84 s until a kill is decided, before the poll's own reads. It changes the order of the ledger's steps, and was not built.

**Test.** `SigningTest.aKillTakesUnderASecondOnASaturatedCore` counts those steps, and is expected to fail. `bench saturation` shows the rest.
