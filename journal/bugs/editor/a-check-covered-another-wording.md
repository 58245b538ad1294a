# A check covered another wording

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** One editor pressed Checked as another kept the other wording. The old toll stood, checked, with no card.

**Cause.** A check listed only the steps that had met.

**Fix.** [A check is of one wording](../../decisions/a-check-is-of-one-wording.md).

**Test.** `suggestion-rules.test.ts`, "the card opens again", and `page/cards.test.ts`, "that crosses a Keep".
