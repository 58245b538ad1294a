# A row that was added during a change of columns had no card

**Found by** reasoning about the new commands, and then a trial on two replicas, before they were released.

**How it showed.** Ana deleted the column Votes while Ben, offline, added `Green|2,000|3`. His 2,000 stood under Seats, and no card opened.

**Cause.** His row is a new sentence, and her edits lie in other sentences.

**Fix.** An edit that moves cells sideways also types and deletes a tab at both ends of each row. Those steps lie in the gap where any new row goes, so the review's rule finds them unchanged.
It costs four steps a row. The row still has the old columns, which its card shows.

**Test.** `new-columns.test.ts`. All four cases failed before.
