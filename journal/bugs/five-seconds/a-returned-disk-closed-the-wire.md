# A disk that came back after a rebuild closed the wire, kills included

**Found by** the [independent check](../../runs/the-check-brought-up-to-0.4.0.md#why-promise-19-failed-at-seed-5503).

**How it showed.** Polls and kills got 503 for 6 to 8 s, and once for 28 s. Most of that passed before the repair's first read.

**Cause.** The returning node [closed the wire](../replication/a-given-up-disk-brings-half-a-kill.md) as it noticed its absence. It then waited up to 10 s for the other homes to copy what it had brought, and only then began a repair, which reads every sign-off and needs two homes of every shard.

**Fix.** A returned disk only adds to the wire, so the wire closes only for a loss. During the repair editors hold and kill, and customers get those.

- Customers' words still wait, since the disk may have a kill that its story lacks so far. Each page counts 128 unknown items as delayed.
- A cursor carries the number of the last *finished* repair, so it goes back when this one ends.
- The repair used to void every undecided offer in a ledger, which would now hit a live one. It spares those that are surely from after the loss. A story with any other answers 503 until then, and so do new words, since a refusal has no date.
  Our first rule voided only offers of words. A stale refusal could then have been adopted in place of an acknowledged sign-off.

**Tests.** `AfterRecoverTest.aKillDoesNotWaitForTheRepairAfterADisksReturn`, in which the repair cannot end until the kill has been listed, and `WireAfterLossTest.aRefusalThatWasOnlyOffered…`.

**What is left.** After `cluster recover` itself the wire is closed until its repair has ended, since a ledger may then lack what decides a kill's place.
