# A node that had restarted alone stood in for nobody

**Found by** timing this release against 0.4.0. After a rack's kill in `bench failover`, the worst key waited 0.5 to 1.2 s, where it had waited 0.2 to 0.3.

**How it showed.** Only one to ten keys were slow, and all were saved on the node that had returned six seconds before. A trace of their laptops' messages showed that each had a watch there,
offered its key and insisted, and heard nothing until its turn came to move.

**Cause.** A home that has yet to report counts as catching up. So a node that restarted alone, and was asked for a story before it was in sync, saw "two homes catching up", and took that for a blackout.
In 0.4.0 that only made it batch for a while. Since [the head start](../../decisions/head-start.md), a busy node also holds all watches for ten seconds after a blackout, and a home of the hot story is always busy.

**Fix.** A joint start counts as a blackout only if no connected peer had been running for long when it was first seen.

**Still so.** For ten seconds after a real blackout, a busy node stands in for nobody. A second failure then costs a key up to a second.

**Wrong guesses.** We suspected the audit, the late-home rule, the serving share and cold code, and turned each off in turn. The worst key of a run varies too much to tell anything from one or two runs.
A simulated scene with 300 laptops showed nothing, since no node in it was busy. The trace took one run.

**Test.** `ReturnedStandbyTest`.
