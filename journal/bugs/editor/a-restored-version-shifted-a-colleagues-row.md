# A restored version shifted a colleague's row

**Found by** an independent tester, in Chromium on three unchanged nodes. Release 0.4.0 has it too.

**How it showed.** While History was open, a colleague added a row to a table of three columns. **Restore this version** took the middle column out of every other row, so his votes stood under "Seats". Nothing warned of it.

**Cause.** A restore spares what came after History was opened. Only a restored selection was checked for what that does to a table.

**Fix.** A version is not restored if it would change a table in which it spares anything. History says to open it again. A first rule looked only at changes to tabs, and the same tester got past it by swapping two columns with a paste.

**Test.** `history.test.ts`, "a version's columns are restored unless that would spare …".
