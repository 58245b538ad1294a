# A PUT dissolved a table and a ranking

The node now [works out the new text's styles](../../decisions/script-formatting.md), and marks the difference.

**How it showed.** A tester found it, from reports about other products. A new leader left the numbered list, so the runner-up went out as number 1.

**The cause.** A moved row is deleted and inserted, and may land outside the list's mark.

**The test.** `ScriptStylesTest.aRankingKeepsItsItems…` and `aTableStaysWhole…`.
