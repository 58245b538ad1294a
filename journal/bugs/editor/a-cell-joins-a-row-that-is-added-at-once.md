# A cell can join a row that is added at the same time

**Fixed only for [the cells that the page makes](../../decisions/tombstones-at-the-ends-of-cells.md).** Release 0.4.0 called it a limit, and it is [a known issue](../../../docs/known-issues.md#merges-that-read-wrongly) again. Offline, Ben adds a cell after 130. Ana adds a row there. His cell ends up in her row, and a card opens.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Both type into the gap before the row's line break, and the tie rule does not look at what they typed.

**What was weighed.** None was built.

- Ana's line break could go after the old one. Her row then shares a gap with the next row's first cell, which only moves the fault. Her words would also be
  typed backward from her line break, so two rows that are added at once could be joined, where today both stay whole.
- A run that starts with a line break could sort last. That would change the text of stored stories, unless edits gain a flag for it in every client and format.
- Each row could end with a deleted character, with cells typed before it and rows after it. Both writers must have it beforehand, so it would not help in a table
  that a script or an earlier release made.

- Each could choose another parent for their first character. But where the 0 and the line break were typed in one run, a colleague's only way into that gap is as the break's left child.
- Ben's page could move his cell back after the merge. That deletes and types words by itself, and two of his tabs would each do it.

**No order can fix all of it.** Let Ana type 130, Enter and West in one run, and let Ben, who has seen the 0 but not her line break, add his cell. Promise 10 forbids anything of his
between those two characters, so his cell must follow West. Only the card can tell them.

**With the grid** no key adds a cell, but a digit that is typed at the end of a last cell ties with a new row in the same way, and one at any cell's end with a new column.
One line break is the only boundary between two rows, so a new row must share a gap with the words on one side of it. We left that as it is.

**Why 0.4.0 called it a limit.** A first reader found that this proof covers only one run, and that a new tie rule would mend the rest. That is true of a new product.
But the order of ties is published, and released clients compute it. Under that order each side of a separator has exactly one place for an insert, and names decide the tie.
`LineEdgeTest` tries every parent and side. [A second reader](../../runs/limits-checked.md#a-fourth-reading) tried six designs against that, by reasoning, and none closes it.
So this is a limit of the published order, and weaker than the others, which hold for any system. A flag on inserts would mend it, at the price of a new protocol for laptops.

**Test.** `line-ends.test.ts` demands the card, in a browser.
