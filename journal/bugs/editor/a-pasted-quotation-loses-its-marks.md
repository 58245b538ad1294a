# A pasted quotation loses its marks (open)

**Found by** an independent tester, with Chromium's real clipboard.

**How it showed.** `He called it <q>a fraud</q> today.` was shown with quotation marks, and pasted without them.

**Cause.** A style sheet draws those marks, so Chromium's plain text lacks them. `spell-out.ts` has no rule for `q`.

**Fix.** None was tried. A page may turn the marks off or write its own, and a copy may end inside the quotation. There was no time to make sure that a rule invents no marks.

**Test.** An expected failure in `pasted-pages.test.ts`, "a quotation keeps the marks".
