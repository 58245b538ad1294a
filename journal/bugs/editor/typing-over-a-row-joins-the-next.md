# Typing over a whole row joins the next

**How it showed.** In a table with the rows 2023, 110, 130 and 2024, 210, 230, triple-click the first and type 5. The next row then starts with 52024.

**Found by.** A developer, looking for more of a kind that had just been fixed.

**Cause.** A triple click selects the row's line break, and the key replaces that too.

**Fix.** [The one rule for tables](../../decisions/table-rule.md) spares that line break, also for an input method.

**Test.** `tables.test.ts`, "a figure that is typed over a whole row", and "composed".
