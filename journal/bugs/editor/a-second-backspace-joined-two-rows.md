# A second Backspace joined two rows

**How it showed.** Backspace twice before 2024, under a row that ends in 130, saved 1302024. Under the paragraph "Out of 650", the first row gave 6502023.

**Found by.** An independent tester, in Chromium.

**Cause.** The first key took the row's style off, and the keys that guard a table asked only about the caret's own line.

**Fix.** [The one rule for tables](../../decisions/table-rule.md) asks about both ends of an edit. Backspace no longer takes the style off a row that has tabs.

**Test.** `tables.test.ts`, "Backspace twice".
