# Suggested words were joined, dropped or misplaced

**How it showed.** Changing a struck-out 12 to 15 under "14 people" gave "1514 people". A cut sentence lost its suggested "not". Left, Left and "o" in "nt "
gave "ios nt guilty".

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Keys and the clipboard worked on the real text, and overlapping suggestions were joined as strings.

**Fix.** Every action edits the text as its user wants it (`Proposal`). A change to a part of struck-out words that has no place in the new ones is refused.

**Test.** `exact-suggestions.test.ts`.
