# With Suggest on, Keep struck out one more letter at each press

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** Three presses and an acceptance gave "Police sai15 people died".

**Cause.** No more is on record than that the mode was [a transaction filter](suggest-let-some-actions-through.md).

**Fix.** Keep is refused in this mode.

**Test.** `exact-suggestions.test.ts`, "its Keep is refused while Suggest is on".
