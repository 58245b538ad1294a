# The audit fell minutes behind, and a lost disk lost it

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** 1,200 stories were read through one node, at 20 a second. It lost its disk 90 s after the last read, and the audits lacked 565 of the reads, where the manual risks only 30 s.

**Cause.** A node saved one story's lines every 200 ms, however many waited.

**Fix.** Each round of 14 s saves all that waited at its start, spread evenly, on up to 16 threads.

**Cost.** When a rack's laptops move, a node can write a hundred audits a second for half a minute, where it wrote five. That [cost keys a seventh more garbage](../../decisions/back-to-the-speed-of-0.4.0.md) until a write was made cheaper.

**Test.** `BusyAuditTest`.
