# Abandoned PUTs killed a node

**How it showed.** A reporter kept her two places for PUTs busy, sent bodies of 6 MB, and hung up
after each. About 80 waited at once, against a share of 16 MB.

**Cause.** Hanging up gave the bytes back, but the request still waited 3 s for a place.

**Fix.** A request's `QuotaCharge` is released when its handler ends, whatever has become of the
connection.

**Test.** `HostileCallersTest.anAbandonedPutCountsUntilItsHandlerHasEnded`.

**Cost.** A script that gives up on large PUTs and repeats them at once is refused until the earlier
ones have ended.
