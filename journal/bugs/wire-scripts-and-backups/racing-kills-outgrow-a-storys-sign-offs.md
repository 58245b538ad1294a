# Racing kills could make a story's sign-offs too large to load

**Found by** calculation. Whose is not on record.

**How it showed.** In a test, thirty nodes raced for the kill of each item of a full story.

**Cause.** [A kill with a short reason is never refused for room](a-full-story-refused-kills.md), and each node that raced for it stored a claim of about 400 bytes.

**Fix.** In a full ledger, a request first saves a ticket in a small story of the item's own, and gives each ticket ahead of it 250 ms. One with over three ahead never claims, and gets 503 if the kill is still undecided after a second.
So a few nodes at most claim, and usually one. Reserving room for a race with each item would have cost a story most of its 10,000 sign-offs.

**Cost.** Only in a full story: a kill takes one more write and two more reads, and leaves one more internal story. Polls that find an undecided kill still finish it without a ticket.

**Test.** `SignOffLimitTest.aFullStoryLoadsThoughThirtyNodesRace…`, which had been expected to fail.
