# A cell can join a row that is added at the same time

**Open.** Offline, Ben adds a cell after 130. Ana adds a row there. His cell ends up in her row, and a card opens.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Both type into the gap before the row's line break, and the tie rule does not look at what they typed.

**What was weighed.** None was built.

- Ana's line break could go after the old one. Her row then shares a gap with the next row's first cell, which only moves the fault. Her words would also be
  typed backward from her line break, so two rows that are added at once could be joined, where today both stay whole.
- A run that starts with a line break could sort last. That would change the text of stored stories, unless edits gain a flag for it in every client and format.
- Each row could end with a deleted character, with cells typed before it and rows after it. Both writers must have it beforehand, so it would not help in a table
  that a script or an earlier release made.

**Test.** `chosen-places.test.ts`, "a cell that is added offline", which is expected to fail.
