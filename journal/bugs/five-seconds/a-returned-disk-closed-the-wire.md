# A disk that came back after a rebuild closed the wire, kills included

**Found by** the [independent check](../../runs/the-check-brought-up-to-0.4.0.md#why-promise-19-failed-at-seed-5503).

**How it showed.** Polls and kills got 503 for 6 to 8 s, and once for 28 s. Most of that passed before the repair's first read.

**Cause.** The returning node [closed the wire](../replication/a-given-up-disk-brings-half-a-kill.md) as it noticed its absence. It then waited up to 10 s for the other homes to copy what it had brought, and only then began a repair, which reads every sign-off and needs two homes of every shard.

**Fix.** A returned disk only adds to the wire, so the wire closes only for a loss. During the repair editors sign off, and customers get holds and kills.

- Customers' words still wait, since the disk may have a kill that its story lacks so far. Each page counts 128 unknown items as delayed.
- A cursor carries the number of the last *finished* repair, so it goes back when this one ends.
- The repair used to void every undecided offer in a ledger, which would now hit a live one. It voids only an offer to let out words from before the loss, which no running node makes. A story with such an offer answers 503 until then.

**Test.** `AfterRecoverTest.aKillDoesNotWaitForTheRepairAfterADisksReturn`, in which the repair cannot end until the kill has been listed.

**What is left.** After `cluster recover` itself the wire is closed until its repair has ended, since a ledger may then lack what decides a kill's place.
