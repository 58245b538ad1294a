# A suggested row kept its old columns

**Fixed.** Ben suggested a row, Ana added a column, and an editor accepted the row. Its figures then stood under the wrong headings, with only a card.

**Found by.** An independent tester of release 0.4.0. It was listed as a needless refusal, though it was a wrong answer.

**Cause.** An acceptance compares only the few characters around its change, and a new column elsewhere in the row leaves those alone.

**Fix.** The node refuses a suggestion that brings a tab if its table has a change of columns that the writer had not seen when the suggestion began. Counting cells would miss one column that is deleted and another that is added.
At first any tab counted, so accepting a figure for a short row, which pads it, stopped the next suggestion. `table-grid.test.ts` caught that, and only a change of the headings, or of the tabs of several rows at once, counts.
A change of columns that crosses the acceptance itself is caught [at the sign-off](../../decisions/crossed-tables-wait-for-an-editor.md).

**Test.** The last test of `crossed-tables.test.ts`.
