# One poll at a node with a slow clock made the feed miss an item for good

**How it showed.** A tester of the feed paused two homes of a story as its embargo ended, so that a cursor named the item as delayed. Then 25 more
embargoes ended, which overflowed the cursor. When the homes were back, the next poll went to a node whose clock was 30 s slow. The customer
got 51 of 52 items, and `delayed` was 0.

**Cause.** That node dropped the item as still under embargo, which is safe because it also takes the cursor back in the embargo schedule. But a page
that goes back for the overflow took the overflow's place in the schedule, which was after the item.

**Fix.** It takes the earlier of the two places, as every other page does.

**Test.** `FeedTest.aNodeWithASlowClockLosesNoDelayedItemWhenItGoesBackForTheOverflow`.

**Cost.** After such a poll, a few more items can repeat.
