# A restricted story's successor began open

**Found by** two independent testers, one with a hung node and one by killing `archive` after its order.

**How it showed.** The writer's page moved to the successor, and any reader could list and read what she typed there.

**Cause.** The order came before the list was written, and nodes judged a successor by its own records alone.

**Fix.** [A successor is closed until it is finished](../../decisions/unfinished-successors.md).

**Tests.** `ArchiveTest.anUnfinishedSuccessorTakesNobodyAndItsLineKeepsItsListAndItsItems`. `ArchivingOracleTest` checks
the list and the embargo between any two steps.
