# Three things that clients read otherwise than the dialog showed

**Found by** an independent tester of 0.4.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 10⁶ in Arabic or Devanagari digits, or a raised "–7", joined its figure with no question. | The check knew only ASCII digits and two dashes. | It takes any digit and any dash, and also a figure that follows the raised one. |
| A selection from the end of item 2 was numbered 1 and 2, and clients got 3 and 4. | The items above were counted only if the first line was an item, and it was empty. | They are counted from the first line that has words. |
| A reason with a right-to-left override went out unasked. | Only a take's title was checked. | Both use one box, which also refuses too long a text and does not cut it. |

**Tests.** `as-shown.test.ts` has a case for each.
