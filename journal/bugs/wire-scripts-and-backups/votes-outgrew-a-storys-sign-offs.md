# Copies of votes could outgrow the bound on a story's sign-offs

**How it showed.** In a unit test, 32 customers polled one node as an embargo ended, and the same two votes
were saved many times. Nothing refuses a vote. So honest polls use up a story's room for words, and a hostile
editor with thousands of embargoed items in one story can make its sign-offs too large to load,
[which stops the feed](many-sign-offs-stopped-the-feed.md).

**Cause.** Each request that found a `Ballot` open wrote its own copy of the next vote.

**Fix.** `VoteWriter` writes each vote once on each node, and other requests wait for that write.

**Test.** `VoteWriterTest.customersWhoPollAtOnceDoNotFillTheStoryWithCopiesOfAVote`.

**Cost.** If that write fails, a request that waited for it tries itself, so its 503 can come 2.5 s later
for each vote. Not measured.

## Copies from different nodes

**How it showed.** A reviewer of that fix had thirty nodes vote on every item at once. That took a full story to 63
times its limit for words. Five nodes were too many for a heap of 512 MB.

**Fix.** A sign-off whose ballot has not yet chosen counts for 24 KB more, against its story and its editor. That is
four votes from each of 32 nodes. Once it has chosen, only the real votes count, so a live story that began under
embargo takes as many updates as before.

**Test.** `RacedVotesTest`.

**Cost.** A story takes about 650 undecided sign-offs at a time, and fewer with a heap under 512 MB. One is undecided
while it is under embargo. So is any later one of its item, until a customer has polled for it.

**Limit.** Votes are still never refused. More than 32 nodes, or more than four rounds on most items, could pass the room.
