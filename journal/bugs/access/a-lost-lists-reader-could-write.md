# After a restore without keys, a lost list's reader could write

**Found by** the author of an earlier fix, by reading.

**How it showed.** A reporter who had only `read` got `write`.

**Cause.** A stand-in knew only the id of the lost record. We had called that a limit, which was wrong: every laptop has the record itself.

**Fix.** The node fetches the record, and the stand-in [quotes its lists](../../decisions/lost-lists.md).

**Tests.** `RemovedUserTest.withoutReceiptKeys…` and `norByMakingUpALaterList`.
