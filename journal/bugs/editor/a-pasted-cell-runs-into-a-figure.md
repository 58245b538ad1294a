# A pasted cell can run into a figure (open)

**Found by** an independent tester of the fix that keeps a pasted cell out of "10k".

**How it showed.** A spreadsheet's single cell, pasted at the end of a middle cell, gave `210North`, `10 %20 %` and `210 €7 €`. It should have been refused.

**Cause.** `runTogether` in `table-rule.ts` lets a letter follow a digit, for the sake of £7m. It also lets a figure follow a space and a sign, for the sake of "2024 £7".

**Fix.** None was tried. Two more special cases would refuse some good pastes too. The words stay where the caret was, and no cell changes its column.

**Tests.** Two expected failures in `cell-after-figure.test.ts`.
