# Cut cells could not be pasted back

**How it showed.** Cutting two cells left two empty ones, into which a paste was refused. The new rule for tables caused it.

**Found by.** The developer and an independent tester, separately.

**Cause.** Only selected tabs counted as room.

**Fix.** Empty cells after the caret count too. A spreadsheet's single cell is still refused inside a part of another, since it could join two figures.

**Test.** `tables.test.ts`, "cells that were cut".
