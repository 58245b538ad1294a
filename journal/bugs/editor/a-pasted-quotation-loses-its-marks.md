# A pasted quotation lost its marks

**Found by** an independent tester, with Chromium's real clipboard.

**How it showed.** `He called it <q>a fraud</q> today.` was shown with quotation marks, and pasted without them.

**Cause.** A style sheet draws those marks, so Chromium's plain text lacks them. `spell-out.ts` has no rule for `q`.

**Fix.** A `q` is a quotation whether or not its page drew marks, so adding them invents nothing. They are left out only if both of its edges have marks already, inside or outside.
Our first version gave a needless notice for Firefox's copies, whose plain text has the marks, so that its words no longer matched those of the HTML.

**Test.** `pasted-pages.test.ts`, "a pasted quotation has its marks once".
