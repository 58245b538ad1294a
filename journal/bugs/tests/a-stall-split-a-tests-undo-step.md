# A stall split a test's undo step

**Found by** a developer who read the browser tests for races.

**How it showed.** With a pause of 550 ms after each key, "undo takes back formatting…" got "Top guilty" back, and not the whole line.

**Cause.** Half a second between two keys begins a new undo step. Four tests pressed several keys, and expected one undo to take all of them back.

**Fix.** They press those keys in `asOneUndoStep`, which stops the page's date meanwhile.

**Test.** One each in `formatting.test.ts`, `headline.test.ts`, `cards.test.ts` and `firefox.test.ts`. Only the first was seen to fail.
