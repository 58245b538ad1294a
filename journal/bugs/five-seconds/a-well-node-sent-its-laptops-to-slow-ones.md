# A well node sent its laptops to slow ones

**Found by** a trace of six real nodes that had just started on too few cores, while we looked for the cause of [long stalls](a-node-that-fell-behind-kept-its-laptops.md).

**How it showed.** Two homes had turns of about a second. The third, which was well, told 566 laptops to go elsewhere, and within two seconds 365 had left it, mostly for the two slow ones. That caused about 500 handshakes, and saves took up to 8 s.
In the same run, peers hung up on a slow node five times, and each time it had to open their stories again.

**Cause.** A peer whose heartbeat is 600 ms late counts as unreachable, and one that is silent for 2 s is hung up on. Both rules are meant for a cut. When the peer is only overloaded, both give it more work.

**Fix.** A heartbeat says whether its sender is overloaded, and [how far behind](../../decisions/who-is-behind.md). Such a peer may be silent for twice that much longer, and at most 2 s longer.

**What it costs.** If a node is cut off from overloaded homes, its laptops hear so up to 2 s later.

**Tests.** `NodeThatFallsBehindTest.aWellHomeKeepsItsLaptopsAndItsConnectionsWhileTheOthersHaveLongTurns`.
