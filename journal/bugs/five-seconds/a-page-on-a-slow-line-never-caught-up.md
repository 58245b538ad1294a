# A page on a slow line never caught up

**How it showed.** At 128 kbit/s, Chromium lacked 85 kB, which is 6 s of the line. After 90 s it had
opened over 100 WebSockets and still lacked it. Any large reply did this, such as a crowd's presences.

**Cause.** A browser hears nothing of a WebSocket message until all of it has come, and heartbeats
queue behind it. The page called the node dead after 1.2 s, and the next node began the same message.

**Fix.** The node cuts large replies into parts of 2 KB for a client that asks, and sends TLS records
of 4 KB. In both clients no answer is late while a download flows. For lines that are slower still,
`SlowLineAllowance` doubles the time for a transfer whenever one is given up with a ping unanswered.

**Tests.** `slow-line.test.ts`, `LaptopOnSlowLineTest`, and "a tab hears of a large reply part by
part" in `cluster.test.ts`.

**Cost.** A new WebSocket subprotocol. A node that fails just after a large reply is left up to
600 ms later. If a node dies during a catch-up, the next gets 500 ms more for it. The cost of the
smaller records and parts was not measured.
