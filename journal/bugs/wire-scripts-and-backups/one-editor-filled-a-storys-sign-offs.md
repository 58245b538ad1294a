# One editor could fill a story's sign-offs, and keep colleagues from correcting it

**How it showed.** By reading, and then in a unit test. After one editor had sent all that a story takes,
every editor's correction got 422 for good, against promise 17.

**Cause.** The [bound](many-sign-offs-stopped-the-feed.md) was for the story, whoever had used it.

**Fix.** Whatever the editor with the heaviest sign-offs has sent, the others together may have 8 MB, or 1/512
of a heap under 4 GB. A vote counts for the editor whose sign-off it is about. Nothing that was taken before
is refused now.

**Test.** `SignOffLimitTest.anEditorWhoFillsAStoryInEveryWayCannotKeepAColleagueFromCorrectingOrHolding`.

**Cost.** A full story's sign-offs can be larger by that room, and by the kills of its items.

**An attempt that failed.** Keeping a quarter of the limit for words made the worst story too large for a small
heap (`theRoomThatIsKeptForColleaguesLeavesItSmallEnoughToLoad`).

## Two editors

**How it showed.** By reading. That room is shared, so a second editor could use it up, and all others then got 422.

**Fix.** As much again is divided by rank. The second heaviest editor may have 1/2 of it, the third 1/6, the fourth
1/12, and so on, which adds up to 1. Nobody can use another's share, and nothing that was taken before is refused now.

**Test.** `SignOffLimitTest.twoEditorsWhoFillAStoryTogetherCannotKeepAColleagueFromCorrecting` and
`anyNumberOfEditorsLeaveItSmallEnoughToLoad`.

**Cost.** A full story can be larger by that room, and by one sign-off for each share.

**Limit.** Shares end at 256 bytes, which is the 64th editor at a heap of 512 MB and the 181st at 4 GB. A story of
bounded size cannot keep room for any number of users, and promise 17 does not cover many stolen tokens.

**An attempt that failed.** Ending the shares at a total weight, and not at a rank. If that weight left room to kill
every item, one editor could reach it alone.
