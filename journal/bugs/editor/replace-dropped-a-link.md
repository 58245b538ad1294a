# Replace dropped a link on part of a match

**How it showed.** With only "Jonson" linked, replacing "Mary Jonson" gave plain text.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** New words took only the styles that all the old ones had.

**Fix.** Each word takes the styles of the word that it stands for.

**Test.** `chosen-places.test.ts`, "Replace keeps each word's link".
