# A suggested row was refused for a figure above it

**Found by** the whole suite, on a fix that had not yet been released.

**How it showed.** A writer suggested a new figure in a table's first row, and then a new row. Once the figure was accepted, the row was refused, because "the headings" had changed.

**Cause.** The rule for crossed tables had come to count every step in the first row, and a suggested row's acceptance shared that rule.

**Fix.** For an acceptance, words in the first row count only if the same transaction changes another row too, as a swap of columns does. A heading that is only reworded does not refuse the row, so whoever accepts it must notice if that changed its meaning.

**Test.** `exact-suggestions.test.ts`, "in a table, Delete and Enter after a new figure comes out the same, typed or suggested".
