# `revoke` and `archive` succeeded while two homes were unaware

**Found by** an independent audit of the limits in the promises.

**How it showed.** With two homes of a shard cut off together, both commands exited with 0. Those two could go on saving for the revoked user, or in the archived story.

**Cause.** An order counted once it was on disks in two racks. With more than one node a rack, that need not meet every quorum.

**Fix.** It succeeds only if no shard has two unconfirmed homes, among its present three or the three before its last move.
Otherwise the order stays in force, and the command says so and exits with 1. If the story's own shard has the order, `archive` first
finishes the successor, so a fault elsewhere does not keep people out of it. The cost: both commands fail while two homes of any shard are down, or one and a former home that is not retired.

**Tests.** `RevocationTest.anOrderSucceedsOnlyOnceTwoHomesOfEveryShardHaveIt` and `aRevokedUserIsShutOutEverywhere…`.
