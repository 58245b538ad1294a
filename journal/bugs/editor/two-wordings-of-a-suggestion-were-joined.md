# Two wordings of a suggestion were joined

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** Changing a struck-out 12 to 15 under "14 people" gave "1514 people".

**Cause.** Overlapping suggestions were joined as strings.

**Fix.** Every action [edits the text as its user wants it](../../decisions/exact-suggestions.md). A change to a part of struck-out words that has no place in the new ones is refused.

**Test.** `exact-suggestions.test.ts`, "a change to struck-out words".
