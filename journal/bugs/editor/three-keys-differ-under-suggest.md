# Home, End and Shift+Up differ with Suggest on (open)

**Found by** an independent tester of our fixes, as leads. Our comparison with direct typing met the first in 2 of 30 seeds.

**How it showed.** Home and End stop at a struck-out line break. At the end of a suggestion that wraps, Shift+Home and Shift+Up select all of it, and the real words before it on its first row.

**Cause.** `proposal-motion.ts` asks the editor where a row ends. A struck-out line break is still drawn as one, and all the rows of a suggestion are one position to the editor.

**Fix.** None was tried. These keys would have to measure rows inside the drawn suggestion, which was too large a change to test in time. Each result is on the screen before anybody can accept it.
The tester's third lead, [a drag that copied struck-out words](a-drag-copied-struck-out-words.md), is fixed.

**Tests.** Four expected failures in `suggested-keys.test.ts`.
