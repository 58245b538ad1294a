# One editor could fill a story's sign-offs, and keep colleagues from correcting it

**How it showed.** By reading, and then in a unit test. After one editor had sent all that a story takes,
every editor's correction got 422 for good, against promise 17.

**Cause.** The [bound](bug-many-sign-offs-stopped-the-feed.md) was for the story, whoever had used it.

**Fix.** Whatever the editor with the heaviest sign-offs has sent, the others together may have 8 MB, or 1/512
of a heap under 4 GB. A vote counts for the editor whose sign-off it is about. Nothing that was taken before
is refused now.

**Test.** `SignOffLimitTest.anEditorWhoFillsAStoryInEveryWayCannotKeepAColleagueFromCorrectingOrHolding`.

**Cost.** A full story's sign-offs can be larger by that room, and by the kills of its items. The room is shared,
so two editors together can still fill a story.

**An attempt that failed.** Keeping a quarter of the limit for words made the worst story too large for a small
heap (`theRoomThatIsKeptForColleaguesLeavesItSmallEnoughToLoad`).
