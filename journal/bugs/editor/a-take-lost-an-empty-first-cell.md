# A take lost an empty first cell

**Found by** an independent tester of 0.4.0.

**How it showed.** New rows went out as "All that is new". The first had an empty first cell, and moved one column left.

**Cause.** Tabs were trimmed as white space.

**Fix.** They are kept at both ends. A selection that begins inside a row shifts its cells in the same way, so it must be confirmed.

**Test.** `as-shown.test.ts`, "a new take keeps the empty cells".
