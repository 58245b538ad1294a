# Home, End and Shift+Up differ with Suggest on

**Found by** an independent tester of our fixes, as leads. Our comparison with direct typing met the first in 2 of 30 seeds.

**How it showed.** Home and End stop at a struck-out line break. At the end of a suggestion that wraps, Shift+Home and Shift+Up select all of it, and the real words before it on its first row.

**Cause.** `proposal-motion.ts` asks the editor where a row ends. A struck-out line break is still drawn as one, and all the rows of a suggestion are one position to the editor.

**Fix.** `proposal-rows.ts` measures the rows of the user's new words on the screen, for Home, End, Up and Down. Home and End go on past a line break that the user has struck out.
The tester's third lead, [a drag that copied struck-out words](a-drag-copied-struck-out-words.md), is fixed.

**Tests.** Five in `suggested-keys.test.ts`, of which four were expected failures.
