# Pasted cells shifted the columns

**How it showed.** Two cells pasted over one moved the rest of the row a column to the right, with no notice. One over two, or deleting across a tab, moved it left.

**Found by.** An independent tester, in Chromium.

**Cause.** Pastes were checked for line breaks only, and selections not at all.

**Fix.** [The one rule for tables](../../decisions/table-rule.md) spares the tabs that later cells need, and refuses more cells than were selected.

**Test.** `tables.test.ts`, "two cells are refused", and its random actions.
