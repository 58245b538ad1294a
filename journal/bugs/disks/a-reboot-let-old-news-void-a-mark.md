# After a reboot, late news of an old rollback voided a good mark

**How it showed.** In the simulator's dense disputes, seed 31400109. A disk was rolled back and caught up
with both other homes. Another home was then wiped, and the first restarted. A node that had been cut off
now told it of the rollback, it gave up its marks, and the shards needed `cluster recover`. Nothing was lost.

**Cause.** A mark names the incarnation that earned it, so that such news cannot void it (R11). An
unverified mark named none, and nor did one that an operator had trusted.

**Fix.** Both keep their incarnation. News of that incarnation or a later one still voids them.

**Tests.** `ShardTest.soDoesAMarkAfterAReboot` and `LateWitnessTest`.

**Cost.** None.
