# A crossed table escaped its refusal

**Fixed.** A row that had missed a new column could be signed off unchecked once a paragraph lay between it and its table. So could any wrongly merged table once it was cut and pasted, or its story was archived.

**Found by.** A long search of the tables' oracle, at seed 55,287, and the author of the refusal by reading.

**Cause.** Each run of rows was judged by its own steps alone.

**Fix.** [A crossing follows its table](../../decisions/a-crossing-follows-its-table.md).

**Test.** `MovedTablesTest` splits, moves and copies the oracle's wrong tables at random. `crossed-tables.test.ts` cuts and pastes one in a browser, and archives one twice.
