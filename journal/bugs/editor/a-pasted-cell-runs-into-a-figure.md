# A pasted cell could run into a figure

**Found by** an independent tester of the fix that kept a pasted cell out of "10k".

**How it showed.** A spreadsheet's single cell, pasted at the end of a middle cell, gave `210North`, `10 %20 %` and `210 €7 €`.

**Cause.** The rule guessed from the letters on both sides whether two pieces would read as one. It let a letter follow a digit, for the sake of £7m.

**Fix.** The guess is deleted. A pasted cell takes the place of the selected words, or with none of the caret's whole cell, [as in a spreadsheet](../../decisions/table-grid.md).

**Test.** `table-rule.test.ts`, "a spreadsheet's single cell". It replaces two expected failures, which demanded a refusal.
