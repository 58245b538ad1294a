# Four messages were untrue or missing

**How it showed.** A denied story said "You can write in it". A five-digit year gave "The desk cannot be reached". A reporter's offline embargo was dropped in silence. A search with live matches hid its spiked ones.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** In turn: the notice waited only for a live copy, every failure counted as an outage, an embargo was checked only as it was typed, and spiked matches were offered only for an empty list.

**Fix.** Each case has its own message.

**Test.** `true-messages.test.ts`.
