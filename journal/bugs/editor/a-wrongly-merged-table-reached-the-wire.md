# A table that had merged wrongly reached the wire

**Fixed for the wire. The merges themselves are [still open](../../../docs/known-issues.md#merges-that-read-wrongly).** Ana deleted the last row while Ben corrected its votes to 2,100, and the row above then had 82,100 seats.
A card opened, but one tick sent it, and a script was not warned at all. If a script or a Java laptop changed the columns while somebody added a row, no card opened either. After a deleted row met a new column, both undos were refused, and no key could remove the stray cell.

**Found by.** Independent testers in Chromium against three real nodes, and a reviewer's experiment with real replicas.

**Cause.** A table is only lines and tabs, and only the page judged merges.

**Fix.** [The node refuses](../../decisions/crossed-tables-wait-for-an-editor.md) a table in which unaware edits crossed, until an editor has checked it. The sign-off shows her the table and writes the check.
A delete key removes an empty cell from a row that is longer than all the others.

**Test.** `TableCrossingsTest` has the seeded oracle. `crossed-tables.test.ts` makes the six merges in two browsers, signs off through the API, and mends a table by hand.
