# A card differed between screens

**How it showed.** In a long or crowded sentence, a card ended sooner on one screen than on another, and left out a changed word there. So it could when nine people had deleted the same character.

**Cause.** How far an edit was read depended on how the text was split into stretches, which later edits change. And a piece remembered only the first eight deletes to arrive.

**Fix.** [A rule that depends only on the edits](../../decisions/where-a-place-ends.md).

**Test.** `same-cards.test.ts`, `long-sentence-cards.test.ts` and `all-deletes.test.ts`, which failed before.
