# Shift+click lost its anchor in suggested words

**How it showed.** With the caret between the suggested zeros of 100, a Shift+click on plain words selected from before or after both zeros. The next key then replaced a digit too many, or too few.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** Only a click on suggested words was taken in the wanted text. Any other went to the editor, for which all of them are one position.

**Fix.** A Shift+click is taken there whenever the selection begins in suggested words.

**Test.** `exact-suggestions.test.ts`, "Shift and a click on plain words".
