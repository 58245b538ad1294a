# The fault run has never passed at its full size (open)

**Found by** the fault run, [on one machine](../../runs/full-size-in-0.3.0.md) and [on separate ones](../../runs/separate-machines.md).

**How it showed.** With 30 nodes and 4,200 laptops it lost nothing, but copies matched late. In the last run that was so in five rounds of six, by up to 30.4 s.

**Cause.** [Catching up is slow on full processors](catching-up-on-full-processors.md). The last run's machine was too overloaded to show which late copies were the product's.

**Fix.** On separate machines the copies [now match in time](../../runs/an-aged-blackout.md#the-whole-fault-run), but a few requests got no answer.

**Test.** None in the suite has that size.
