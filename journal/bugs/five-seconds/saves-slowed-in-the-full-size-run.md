# Saves slowed down during the fault run at full size (open)

**Found by** [that run](../../runs/separate-machines.md#faults-at-full-size-at-f7fde6cb), on separate machines.

**How it showed.** In 22 minutes of faults, saves became two to six times slower.

**Cause.** Not found.

**Fix.** None. [The later run on one machine](../../runs/full-size-in-0.3.0.md) was too overloaded to tell whether it remains.

**Tests.** None in the suite. `faults check` prints the times.
