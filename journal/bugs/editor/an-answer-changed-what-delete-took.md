# An answer changed what Delete took

**How it showed.** With "5 m 27" of "1345 m 2789" selected, a colleague accepted or rejected 345. Delete then took the 8, or the 89.

**Found by.** An independent tester, in a real browser.

**Cause.** Three branches handled an answer. Two left a caret, so Delete took its neighbour. The third kept the selection, but forgot where in the other suggestion it ended.

**Fix.** An answer at either end leaves a caret, and the next delete is refused with a notice.
A selection that a colleague's typing had split forgot its ends in the same way, and now keeps them.

**Test.** `suggested-selections.test.ts`, "Delete takes nothing else" and "a selection that a colleague types in".
