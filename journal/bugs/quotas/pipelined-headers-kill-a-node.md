# Pipelined requests of tiny headers killed a node

**How it showed.** A caller with no token ran a node out of heap with 600 connections, in half a
minute.

**Cause.** A header of 5 bytes takes 130, and nothing limited their number. A request stopped
counting as soon as it was whole, and 32 could wait on a connection.

**Fix.** All that a caller makes a node hold counts, from the first byte read until its handler has
ended. `RequestDecoder` counts a request's objects as it arrives, and it then keeps a `QuotaCharge`.
A request has at most 100 headers. WebSocket messages that waited for the core were not counted
either, and now count against the new `intake_bytes`.

**Test.** `HostileCallersTest.requestsThatWaitTheirTurnCountWithTheirHeadersObjects`,
`aRequestHasAtMostAHundredHeaders` and `messagesCountUntilTheCoreHasHandledThem`.

**Cost.** Two atomic additions and three small objects for each message. Not measured. A user with
32 MB waiting for the core, at the default heap, loses a connection.
