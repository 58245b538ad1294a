# Many unsent stories at once made saving collapse

**Found by** an independent tester.

**How it showed.** A hundred Java laptops came online, each with 900 short closed stories that had unsent edits. Saving fell from 470 stories a second to under 10, and a bystander's every read got 503.

**Cause.** A Java laptop subscribed to all its unsent stories at once, and to all of them again whenever it left a slow node. Each node filled with its own laptops' stories, which waited for room on the others. No small story could be evicted.

**Fix.** A Java laptop sends 32 closed stories at a time, as a browser sends 16. One that takes over 5 s holds up no other. [Turns in memory](../../decisions/memory-by-turns.md) let the bystander in.

**What failed.** Turns alone answered 11 of 13 reads, but saving still fell to 16 a second. We then had a full node load each user's stories only as fast as their homes answered.
Its memory filled all the same, probably because each move of a laptop began that again, so we took it out. A laptop of 0.4.0 can therefore still overload the nodes in this way.

**What it costs.** With disks that take 200 ms, six laptops with 1,000 such stories each take 27 s in the simulator, and not 11.

**Tests.** `MemoryTurnsTest.farMoreUnsentStoriesThanFitAreSentOnlyAsFastAsTheyAreSaved`.
