# More keys missed suggested words

**How it showed.** With Suggest on, a double click on the suggested zeros of 12000 left the 12 unselected. Shift with an arrow, Up and Ctrl+Home passed suggested words whole. Replace took a 15 that had become 105.

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** A selection could start in new words but not end in them. Up and Ctrl+Home were the editor's own. Replace checked only that its match was not struck out.

**Fix.** A selection that ends in new words is held reversed. Up, Down, Ctrl+Home and Ctrl+End move in the wanted text. Replace refuses a match that now reads otherwise. A selection still cannot have its two ends inside two suggestions.

**Test.** `exact-suggestions.test.ts`, "reaches into suggested words" and the three after it.
