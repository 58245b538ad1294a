# Replace all revived struck-out words

**How it showed.** With a sentence suggested for cutting, replacing its 12 by 14 gave "1440 were hurt."

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** It looked for matches in the story's text, and not in the text that the user wanted.

**Fix.** It works on the wanted text. Replace refuses a match that is struck out.

**Test.** `exact-suggestions.test.ts`, "Replace all changes the user's suggested words".
