# `archive` abandoned a successor in which people had saved words

**Found by** an independent tester, who paused the first rack's three nodes and ran one plain `archive`.

**How it showed.** Everybody was sent to an empty successor, and typed there. A minute later the command archived that
too, made a second one without their words, and exited with 0.

**Cause.** Each step waited 5 s for each silent node, so the freeze of 30 s ended before the order, and a key changed the text.
The command then replaces its successor, which it took for empty. Nothing kept it so.

**Fix.** [A successor is closed until it is finished](../../decisions/unfinished-successors.md). The command also asks silent nodes last.

**Tests.** `ArchivingOracleTest`, whose typists had politely waited for a successor's text, and
`ArchiveTest.anUnfinishedSuccessorTakesNobodyAndItsLineKeepsItsListAndItsItems`.
