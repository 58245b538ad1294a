# Suggested keys joined two cells

**How it showed.** With Suggest on, Delete after a new figure gave 11078120. Tab and Enter in a suggested row went to the wrong place, and Enter did not end a list.

**Found by.** A second reader of the new suggestions, by running their oracle in a table.

**Cause.** The keys for tables and lists looked at the story's own text, and those for suggested words knew of neither.

**Fix.** The rules for a table's keys are written once, and apply to whichever text the user is editing. A suggested paragraph can lose its style.

**Test.** `exact-suggestions.test.ts`, "in a table" and "the end of a list".
