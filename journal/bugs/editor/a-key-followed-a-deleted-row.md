# A key went into the next row after its own was deleted

**Found by** an independent tester.

**How it showed.** Ben had selected 9,850 when Ana moved that row. He typed 9,975, and the next row began `9,975Liberal`. Only a card told of it.

**Cause.** A caret sticks to its characters, so it stayed where they had been.

**Fix.** A caret whose paragraph, row or cell has gone takes no key until a click or an arrow places it. Tab is refused too, since it would select a cell of the wrong row for the next key to replace.

**Tests.** `table-grid.test.ts`, "a caret takes no key", and `two-in-a-table.test.ts`.
