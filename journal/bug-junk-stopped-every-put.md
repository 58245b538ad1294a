# Junk in a story's history stops every PUT to it (partly open)

**How it showed.** A reporter deleted one letter 560,000 times, or typed 550,000 letters apart and
deleted them. After that an editor's PUT of one word got 413.

**Cause.** A PUT asked for 320 bytes for every span of the history, and a node lends one user 192 MB.
Most of that was for a second replica on which it made its edits, and for deleting every span.

**Fix.** Deletes add no piece to the text's order, so the estimate counts no more pieces than there are
characters. `PlanBuilder` makes the edits without a second replica, and asks for memory for those that
it really makes. A piece now counts 56 bytes, so about 1.8 million fit. A plan that is saved is
no longer decoded by the next put, which could have refused every PUT after a large one.

**Still open.** One user may hide about five million. A PUT's laptop needs its own history and order of
the story, measured at 52 bytes a piece, so no better estimate can make those fit. The PUT would have to
work on the node's own history and offer edits without a laptop. That was not tried. `quillhouse put` and
`archive` work on such a story.

**Test.** `PutAttemptTest.deletingOneLetterAgainAndAgainTakesLittleOfAPutsMemory`,
`aMillionHiddenLettersLeaveRoomForAPut` and `HttpPutTest.lettersThatWereTypedApartDoNotStopAPut`.
`PlanBuilderTest` compares plans with typing. `HeavyStoryPutTest` is expected to fail.

**Cost.** None.
