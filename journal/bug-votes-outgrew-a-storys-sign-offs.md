# Copies of votes could outgrow the bound on a story's sign-offs (partly fixed)

**How it showed.** In a unit test, 32 customers polled one node as an embargo ended, and the same two votes
were saved many times. Nothing refuses a vote. So honest polls use up a story's room for words, and a hostile
editor with thousands of embargoed items in one story can make its sign-offs too large to load,
[which stops the feed](bug-many-sign-offs-stopped-the-feed.md).

**Cause.** Each request that found a `Ballot` open wrote its own copy of the next vote.

**Fix.** `VoteWriter` writes each vote once on each node, and other requests wait for that write.

**Test.** `VoteWriterTest.customersWhoPollAtOnceDoNotFillTheStoryWithCopiesOfAVote`.

**Cost.** If that write fails, a request that waited for it tries itself, so its 503 can come 2.5 s later
for each vote. Not measured.

**Still open.** Different nodes still write their own copies. In `RacedVotesTest`, thirty nodes that all vote
on every item at once take a full story to 63 times its limit for words. By arithmetic that is 1 GB, which a
heap of 4 GB can load, but five nodes are too many for a heap of 512 MB. Reserving that room for each embargo
would cut a story to under 2,000 embargoed sign-offs at that heap. We did not try it.
