# One overwhelmed story slowed the others' saves (open)

**Found by** the benchmark of overload, in one void run.

**How it showed.** Keys in the other stories took 4.8 s at p99.

**Cause.** We guess that it was nodes and laptops sharing cores. [A smaller run](../../runs/crowds-and-a-laptop-of-its-own.md#one-overwhelmed-story) that kept them apart had 201 ms.

**Fix.** None.

**Test.** None in the suite. `bench overload` showed it.
