# The caret could not enter suggested words

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** Left, Left and "o" in a suggested "nt " gave "ios nt guilty". A click there did the same.

**Cause.** Keys and clicks worked on the real text.

**Fix.** Every action [edits the text as its user wants it](../../decisions/exact-suggestions.md).

**Test.** `exact-suggestions.test.ts`, "the arrows, a click and a double click".
