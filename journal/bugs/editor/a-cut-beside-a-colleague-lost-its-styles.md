# A cut or a paste beside a colleague lost its styles

**Found by** an independent tester of 0.4.0.

**How it showed.** A colleague typed in a selected paragraph. Cutting and pasting it turned 10⁶ into 106. So did a paste over such a selection.

**Cause.** Sparing the colleague's words made a new clipboard with only plain text, and a new edit without the paste's styles.

**Fix.** The clipboard has the styles of the words that were cut, and the new edit has those of the paste.

**Test.** The last two cases in `as-shown.test.ts`.
