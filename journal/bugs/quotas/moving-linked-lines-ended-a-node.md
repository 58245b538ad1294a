# A PATCH that moved many linked lines ended a node

**Who found it.** An independent tester, on real processes with the default heap.

**How it showed.** One link with an address of 2,000 characters covered 150,000 short lines. A PATCH of under 1 MB moved them.
The node ran out of memory, and the script's retry ended the next.

**Cause.** Each moved line got a mark of its own, with its own copy of the address. A write borrowed a fixed 72 bytes for each of its edits, marks included.

**Fix.** `PlanBuilder` borrows for each mark by its length, as it makes it. So a write that needs too much gets 413 at once.
Lines that move together also keep the style of the break between them, so this PATCH needs one mark.

**Tests.** `ScriptStylesTest.aWriteBorrowsForEachCopyOfAnAddress` and `linesThatMoveTogetherNeedOneMark…`.
