# One reporter's abandoned writes stopped every node

**Found by** an independent tester, with a client of their own.

**How it showed.** A reporter saved the first step of a script's write under 8,000 authors, which is 170 KB. Thirty seconds later all reads and kills got 503, on every node, and again after a restart.

**Cause.** Each node started a thread for each such step, which read the whole story as an admin, and tried again every second.

**Fix.** A laptop may not set the field `put`. The homes cancel overdue writes on the core, with one quorum read for all of a story's, and no thread or request. Each cancellation is one step in its writer's own share.

**Tests.** `LateWriteTest.aLaptopMayNotSetTheNodesOwnFields` and `theHomesCancelThousandsOfAbandonedWritesWithNoRequest`.
