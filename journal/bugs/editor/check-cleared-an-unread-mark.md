# "Checked" cleared a mark that nobody had read

**How it showed.** With two marks, a double click cleared both. So did two editors who checked the
first one 0.4 s apart.

**Cause.** The next mark took the place of the first under the same button, and counted as seen as
soon as it was drawn.

**Fix.** A card's buttons are off for a second after its mark, its wording or its place changes.
That holds for marked fields too. "Check all" leaves what arrived in the last second, and "Keep"
does nothing if the sentence has changed since it was drawn.

**Test.** `web/test/browser/review.test.ts`, for the double click, the two editors, the fields,
"Check all" and "Keep".

**Cost.** A second for each mark. A mark that never stands still for a second cannot be checked
until it does. No format changed.
