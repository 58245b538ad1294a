# A script's replacement of a fresh headline is sometimes refused (open)

The editor is unchanged, and no words are lost in silence. The test that met this by chance now selects
with Ctrl+A and types, as a person does. So does one in `history.test.ts`, which had not failed.

**How it showed.** One run of the suite failed in `headline.test.ts`. Playwright's `fill` replaced a headline
that had just arrived, and the page said "That edit was not made". With eight runs at once, that
happened in 13 of 36 tries. With Ctrl+A it happened in none of 36.

**The cause.** Probably `fill` sets the browser's selection and inserts text before CodeMirror has seen that
selection. The edit then counts as a delete of unselected words that a colleague has just changed.
We have not confirmed that, and have tried no fix.

**The test.** None is expected to fail yet, since it is a race.
