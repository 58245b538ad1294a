# A formatted table whose rows keep moving gains marks, until its PUTs get 413

**Open.**

**Who found it.** An independent tester, whose PUTs of a table with 2,000 rows slowed from 3 s to 9 s within 80 PUTs, on busy cores.

**Cause.** A row that moves is deleted and typed again, so its new characters need new marks. Marks are never removed, and a PUT reserves memory for each.
It cannot pass over the dead ones, since it must place a mark to learn that it covers nothing.

**Why it stays.** Without the new marks a moved row loses its formatting, and a raised figure then reads as another number. That is worse.
A cure needs a form of marks that can be dropped. `archive` gives the table a successor with only its live marks.

**Test.** `HeavyStoryPutTest.aPutIsTakenInAFormattedTableWhoseRowsKeepMoving` is expected to fail.
